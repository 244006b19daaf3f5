# sluice15: `--keep-deeds` drops a librarian and a drain in silence

**Who found it.** A model tester found it.

**How it showed.** The class is WRONG, and the trigger is plain use. An admin has appointed another admin's laptop as the librarian, and has begun to drain an archive. Her own laptop is then retired with `remove --not-stolen --keep-deeds`. Both decisions end, and the plan names neither. The mesh then has no librarian, and the archive no longer counts as draining. No data is lost. That breaks Q212, by which `remove` lists all that the admin signed, and the limit that `--keep-deeds` "keeps all of an admin's decisions or none". It is like helm11, but these are records of the roster. It showed in 3 of 3 plays, and the control passes. An allowance and `copies` both stood.
The script is `sluice15_keep_deeds_drops_a_librarian_and_a_drain_in_silence.py`.

**Cause.** `crates/roster/src/deeds.rs` (lines 84 and 88) passes over `Deed::Drain` and `Deed::Librarian`, so they are neither listed nor signed again. Its comments show that both are meant to end, but neither the plan nor the handbook says so.

**A fix to try.** Add both to `Deeds`. If a drain must end with its author, so that a removal that was cut short frees its turn, then at least list it.
