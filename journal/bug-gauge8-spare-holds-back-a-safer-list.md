# gauge8: one spare that had not started kept a mesh on its list of three

**Who found it.** A model that tested the newest fixes, on real processes. It is a regression from [dark7](bug-dark7-list-with-nothing-to-spare.md).

**How it showed.** A mesh of three admitted two more, and one started. When one of the three died, nothing was announced, with four of five archives up.

**Cause.** The hand-over waited while the new list's reads could spare none, as if waiting were free. But a list of three spares none for writes.

**Fix.** It does not wait if writes can spare more in the new list than in the old.

**Options.** The finder proposed to count running newcomers as sure. On paper that brings dark7 back: four archives, of which one has just died, admit two and start one.
The list of six then looks as if it could spare one, and has three sure archives where it needs four. So a tie still waits. A list of three has no such race, since all three must vote.

**Cost.** If one of the three dies in the moment between the proposal and the completion, reads can stop until it is removed, as they could before dark7's fix.

**Test.** The script, which failed before, and `a_spare_that_has_never_run_does_not_keep_a_mesh_on_a_list_that_can_spare_fewer`.
