# lock7: a follower leaves out a compressed log that begins as another does

**Who found it.** The model tester `lock`. It was a hole in the fix of hub5.

**How it showed.** `tail --follow` left out a second gauge's dry log, if that was compressed or saved whole.

**Cause.** Such a file was always taken for a backup, since its bytes and labels can be those of one.

**Fix.** Unless it is named after the other, it passes for a backup only if the rows that it shares have values that change, and it has no row of its own among them. Otherwise both are printed, with a warning. See [Twins](../following-by-the-table.md#twins).

**What is left.** Two gauges whose values change in step for the whole of a compressed file are still taken for one, with a warning. Printing those would bring back mill1.

**Cost.** A backup of a log whose values never change is printed again.

**Tests.** The three scripts `testing/known/settled/lock7_*`. The one in `testing/known/bugs` shows what is left.

**How far it reaches today.** If no header tells two gauges apart, `tail --follow` cannot tell their equal rows from a copy's when one file is compressed or saved whole, and their values change in step. Give each gauge its own pattern.
