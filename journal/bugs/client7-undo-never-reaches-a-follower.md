# client7: `retract --undo` never reached a follower

**How it showed.** A model that tested the clients found it. Five of twenty rows were never printed.

**Cause.** The bookmark passed retracted objects, and kept nothing of them.

**Fix.** It keeps their positions, and looks again when the roster changes. See [what a bookmark owes](../what-a-bookmark-owes.md).

**Test.** `rows_whose_retraction_is_undone_are_printed_then`.
