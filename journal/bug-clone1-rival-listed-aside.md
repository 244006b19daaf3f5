# clone1: a clone's rows are now and then listed aside, with no conflict

**Found by** a full run of the tests. `clones_are_never_spliced_and_raise_an_alert_once_they_take_turns` then failed in 1 of 92 runs, and in 2 of another 176, on a busy machine.

**How it showed.** Two copies of one card take turns with one log. In the run that was captured, no row was lost. The other copy's rows were listed as `level~ID.csv`, and `get level.csv` did not warn of them.

**Cause.** It is not known, and nor is whether `3246982c` does the same. The bug is open.
