# W32: a conflict in a watched file never ends

**How it showed.** A gateway's card was put back, and its logger went on. The card before had sent other rows, so each read warned and S3 refused the file. Retracting the version that the warning named only moved the warning to the part before, one row at a time.

**Cause.** A retracted part was passed over, and so said nothing of the parts before it.

**Fix.** In part. A retracted part settles all that its own disk had saved of that file, and the warning now says which id to retract. So one command ends it, as for a file that was begun again, and `--undo` brings it back.

**Test.** `settling_the_version_that_a_warning_names_ends_the_conflict_with_all_rows_of_that_card`. The rule for retractions was later taken out, since it hid the loss of good rows ([W162](W162-one-retracted-row-silences-lost-rows.md)). The second fix stands.

**Cost.** One more rule in FORMAT.md. No bytes change.

**Attacked.** Three cards went on from one image with different rows. Each of the two warnings ended with its own retraction and no sooner, and `--undo` brought one back.

**Second fix.** `settle ID` records that an admin has looked at a version. No warning names it from then on, nor any part that leads up to it, and it stays listed and reads with no warning. It serves for every kind of conflict, and for a join.
The record is a retraction of an id that is derived from the version's, so it is undone, lapses and is restated as those are, and older programs pass over it. Marks now prove the order of a file's own parts where a copied process
had left that unproved, so one command for each copy is enough. The test above now settles too, and checks that the other card's rows read plainly; without the fix there is no such command.

**Its cost.** One command, and two rules in FORMAT.md. A laptop that is not upgraded goes on warning. `remove` lists an admin's settlements among its retractions, by their ids alone.

**Attacked again.** In two of some thousands of histories with resting cursors (`--many-cursors=1`, seed 1209, and 1623 with `--live`), a clone saved again rows from which its original had gone on. Since marks now prove that order, the read gave the longer file with
no warning, where the model wants the last write or a warning. It had every row of both.

Those two, and seed 2936 with no resting cursors, were then read through. Two copies of a gateway ran at once, and one saved again bytes that its logger had written earlier. The read gave the file that a logger had written last,
which begins with all of the other. That is right: the model counts saving again as a write, and has been left as it is.
