# W175: a `write-off` accepted suspect data of which no read had warned

**How it showed.** A tester suspected it, and it was then shown on real processes. A laptop lacked the key to a removed gateway's last version, as in [W147](W147-sealed-suspect-version.md). It ran `write-off` before it had read that station,
as it might for another station's loss. `get` then gave the version before, and had never warned. That breaks P31 and P82.

**Cause.** `write-off` accepted all suspect data that was sealed, or that the cap kept out. Reads say no more of that, so that a thief cannot make them warn for ever.

**Fix.** A read or a listing that warns of such data notes its producer, and `write-off` accepts only the data of those (`Checker::note_told`). It then clears the note. A `sync` shows no such warning, and notes nothing.

Asking for the station's name would be more exact. But a plain `write-off` is what the warning and the handbook say to run, and the command line may only be added to. So one that is run for another reason still ends a warning that has been given.

**Test.** `a_suspect_version_that_cannot_be_opened_yet_is_warned_of` and `a_suspect_version_that_the_cap_keeps_from_a_laptop_is_warned_of` now run a `write-off` before their first read too. Without the fix that read has no warning. The script that showed it finds all well.

**Attacked.** A tester ran 18 commands before a `write-off`. Five, such as a read by id, noted a warning that they did not show. The note is now made from what the answer carries, and the first test has three of those.

**Cost.** A laptop that writes off before it has read must do so again. `data/files` gains `suspects-warned-of`, which the first read that warns writes, and each later one reads.

**Attacked again.** None of the 18 commands now ends a warning that it did not show.
