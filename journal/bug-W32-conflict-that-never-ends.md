# W32: a conflict in a watched file never ends

**How it showed.** A gateway's card was put back, and its logger went on. The card before had sent other rows, so each read warned and S3 refused the file. Retracting the version that the warning named only moved the warning to the part before, one row at a time.

**Cause.** A retracted part was passed over, and so said nothing of the parts before it.

**Fix.** In part. A retracted part settles all that its own disk had saved of that file, and the warning now says which id to retract. So one command ends it, as for a file that was begun again, and `--undo` brings it back.

**Test.** `retracting_the_version_that_a_warning_names_ends_the_conflict_with_all_rows_of_that_card` was warned of the part before without the fix.

**Cost.** One more rule in FORMAT.md. No bytes change.

**Attacked.** Three cards went on from one image with different rows. Each of the two warnings ended with its own retraction and no sooner, and `--undo` brought one back.

**Still open.** Settling withdraws the other card's last part, though its rows are true. Conflicts of order in a watched file, as after a snapshot with memory, still take a retraction for each part. A record of its own for settling would do better, and was not built.
