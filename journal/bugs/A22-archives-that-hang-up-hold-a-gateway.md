# A22: a few dozen archives that hang up held a gateway for hours

**How it showed.** A developer ran the known issues over and over on a busy machine. About once in a hundred runs, a script of [T19](T19-exceptions-to-the-25-syncs.md) hung in a gateway's `sync`.
Its mesh has three honest archives in reach, and seventy of a thief's that hang up after the handshake. That breaks P14.

**Cause.** An honest archive was slow to show a fresh roster, and the gateway left it. Each of the thief's that it tried next doubled its wait, up to two minutes, as if the link were at fault.

**Fix.** An archive's first hang-up costs at most a second. It then goes to the back of the line, as before, and its next costs the full wait.

**Test.** `an_archive_that_hangs_up_costs_a_long_wait_only_from_its_second_time` fails without it. The script is unchanged.
In its mesh, the honest archives were frozen for 25 s. Without the fix, the next `sync` had not ended after 200 s in three runs of four. With it, six runs took from 0 to 42 s.

**Cost.** On a link that cuts every session just after its handshake, a gateway tries each archive once before it slows down. That is about a kilobyte for each, once in each run of the program.

**Attacked.** On a link that cuts every session, with 30 archives, a gateway spent 43 kB in 150 s, against 20 without the fix. With 12 it was 18 against 16. It backed off after one round, and synced at once when the link healed.
