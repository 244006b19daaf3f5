# lead5: `--keep-later` outlived its `--undo`

**How it showed.** A model that tested other testers' leads found it. A later plain `retract` said that it hid a later version, which stayed readable.

**Cause.** Nothing took back the mark that spares a delta.

**Fix.** A plain retraction restores the marks of all that rests on its objects. Undoing cannot do that, since a mark does not say for which base it was made.

**Cost.** A delta that was spared from two bases must be spared again if one of them is retracted anew. `retract` says so.

**Test.** `a_retraction_names_what_rests_on_it_and_can_keep_that`.
