# card59: todays log is not found beside a hard link

**Who found it.** The model tester `card`, on the unchanged programs of `2e17df333`.

**How it showed.** Today's log is "not found", and `rows 'level-*.csv'` exits 0 without today.

**What it takes.** `current.csv` is a hard link to it. No user's page says that this matters.

**What it breaks.** P171, "a name always reads as the logger's present file".

**Cause.** A log is saved under one of its names, and that was the first in the alphabet.

**Fix.** **It is only narrowed.** Of two names that come together, the one with more digits is taken, so a pattern for the days finds today. That is a guess, which is wrong for `station12.csv` beside `mon.csv`. The other name is still "not found", in silence.

Saving both doubles the radio's bytes and each listed row, which [rows14](rows14-hard-link-doubles-a-log.md) forbids. A second name that leads to the first needs a new kind of label, which every reader would have to know.

The model then found that a deleted file of only a header could be taken to have moved to the name that was left alone, so that the log was saved twice. A link to a file that goes on is now nobody's copy.

**Cost.** `current.csv` no longer reads where it used to be the name that won.

**Test.** Its script in `testing/known/settled`, and `a_log_that_comes_with_two_links_is_saved_under_the_dated_one`. One in `testing/known/bugs` shows the rest.
