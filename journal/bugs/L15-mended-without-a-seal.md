# L15: what a restarted gateway sent again stayed at one copy, and not even the phrase opened it

**How it showed.** All three archives were put back from backups. The gateway, which had restarted, sent the lost write again. It reached
one archive, and `recover keys` did not bring it back.

**Cause.** A gateway keeps no seal of what is replicated, so that a stolen one opens nothing. An archive claims no batch without one, so no
laptop listed it, and `recover keys` went by what the laptop listed.

**Fix.** An archive that has such a batch raises `keys_lost`, which laptops show too. `recover keys` asks each archive for those capsules,
and rewraps them. The batch is then claimed, and other archives take it with an admin's rewrap.

**Test.** `the_phrase_opens_what_a_gateway_mended_after_every_archive_had_lost_it`. Without the fix it timed out.

**Cost.** One new query and one new alert.

**Attacked.** Until `recover keys` had run, a read said "not found", or gave the version before, in silence. And a gateway that ran only to
`sync` left before it was asked. Both are mended. An archive's reply to `Runs` now names the runs that it has nothing to open, and still does
not claim them. A read lists those batches, which their producer signed, and exits with 3 as for any that is sealed. A `Welcome` says when the
archive is going to ask for something, and a sync then stays, for a minute at most on each connection, since the archive may lie. The test is
`a_sync_mends_what_every_archive_lost_and_no_read_passes_over_it_while_it_is_sealed`: without the fix the read said "not found". Each message
has one more trailing field.

The batch has one copy until then, so a read that does without that archive misses it, as it would any write that is not replicated.
Before the gateway has been heard again, no machine in reach of a laptop that was shut knows of the write. It takes the phrase because a
gateway that kept the seals would open its past to a thief.

**Attacked again.** One of three archives named a made-up run as one that it cannot open. Reads gave the right bytes at once, and called that archive
dark.
