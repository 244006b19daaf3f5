# clone1: a clone's rows were now and then listed aside, with no conflict

**Found by** a full run of the tests. `clones_are_never_spliced_and_raise_an_alert_once_they_take_turns` then failed in 1 of 92 runs, in 2 of 176 and in 3 of 160, on a busy machine.

**How it showed.** Two copies of one card take turns with one log. No row was lost. The other copy's rows were listed as `level~ID.csv`, and `get level.csv` did not warn of them.

**Cause.** A listing of the objects of a failed run had the last row twice. The gateway had been killed between saving it and noting that, and saved it again at its next start. By then it had heard of the other copy, so the second save proved an order, as a new row would have.

**Fix.** A part that only repeats its own disk's last one proves no more than that did. We did not make the watcher save exactly once, since its notes and the outbox are two files, and a repeat is otherwise harmless.

**Test.** `a_row_that_a_clone_saves_again_after_a_kill_ends_no_conflict` puts the watcher's notes back, and so needs no race.

**Cost.** One more lookup in the catalog for a name with several objects.
