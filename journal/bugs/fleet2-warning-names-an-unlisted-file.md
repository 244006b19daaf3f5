# fleet2: a warning names a file that is not listed

**Who found it.** `testing/together`, with seed 18 on a very busy machine. Fourteen more plays of that seed passed.

**How it showed.** A read said that one log may share rows with another, and that both are listed. The second had left the listing, since a third card's file had all its rows. The judge took that mention for `recover read`'s refusal of it.

**Cause.** By reading, `Overlap::judge` names the next card's file, whether or not that is listed. The script shows the same warning with three cards in turn. That this was the seed's history is inferred from its log.

**Not fixed.** The warning could follow the file to the one that has its rows.

**The judge was changed.** A rescue now counts as refusing a file only if some line is about that file. Otherwise the file is judged as absent, as it is when nothing names it.

**Test.** Its script in `testing/known/bugs`, which is expected to fail.
