# W106: the parting note on an archive's old host vouched for its old disk

**How it showed.** A tester of the core found it, on real processes. An archive was stopped, copied to a new host, and signed for a write there. That host died, and the old one was started again, with no reboot between. It was whole at once.
With a second archive emptied and the third dark, a read gave the older version, and vouched for it.

**Cause.** The note shows that no start on this host came between, and not that none did anywhere.

**The first fix** let a note lapse after five minutes. An archive that was moved, and moved back within those, still gave the wrong answer.
A tester also found that any command on the stopped archive renewed its note, so that it never lapsed ([W161](W161-command-renews-a-parting-note.md)).

**No note is sound.** The old host has the same disk and memory as if its archive had only been stopped, and the only archives that know better are emptied or dark. Nor can two that have notes vouch for each other, since both may have been moved.
A note could be a lease. But then every start without one would have to sign nothing for as long as a note lasts, since it could be from any backup. That stops writes after each reboot, and rests on clocks.

**Fix.** The note is deleted, and so is the package's `/run/blindmesh`. Every start is now the same, and is the one that the simulator, the workloads and the recorded check have always played.

**Test.** `an_archive_that_is_started_again_on_its_old_host_does_not_vouch_for_its_old_disk` was told that it had all that was replicated, without the fix. The note's own three tests went with it.

One other test needed the note. `a_pin_only_warns_of_an_object_whose_one_copy_is_gone` restarted two archives beside a dead third, and expected a pin to take their word. That is this bug's history, with both of them moved.
It now cuts them off, and asserts all that it did. `a_pin_fails_for_an_object_that_two_restarted_archives_may_have_signed_for` keeps the restarts, and expects exit 3.

**Cost.** A clean restart or an upgrade costs what a reboot does. Beside two dark archives it makes `get` warn and S3 refuse, until one of those is back or removed ([H76](H76-one-restart-beside-two-dark.md)).
So does a restart of all archives together beside one that is dead. Restarts one at a time beside one dead archive cost nothing, if each waits for the last one's `sync`, and writes always go on.

**Attacked.** A tester restarted three and five real archives in turn, beside a dead one, and upgraded five from `313f794`. With a `sync` on each before the next, as the handbook says, every read was answered.
Without it, in the mesh of five, three of the four that ran could not prove themselves, and S3 gave 503 until the dead one was removed with `--force`. `cannot_vouch` named it.
