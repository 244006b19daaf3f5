# L10: a gateway that is often switched off never saves a file's end

**How it showed.** What followed the last line's end was never saved, with no alert.

**Cause.** The wait for a file to be finished began again at each boot. Only files that are not of rows were excused from it.

**Fix.** Any file that the last process left partly unsaved is overdue. Its whole lines are saved if it has new ones, and otherwise the rest. It does not count as finished, so it is not deleted any sooner.

**Test.** `a_gateway_that_is_never_up_for_long_saves_what_follows_the_last_line`. Without the fix the file reads as its first line.

**Cost.** After a restart, a row that the logger has half written may be read before its end has come.

That is no wrong answer: the logger's file had just those bytes, and the rest follows when the line ends. Nothing tells such a row from a file's true end.

**Attacked.** Through five boots of two seconds, each ended by a kill, files with no line's end were added to or rewritten. A change was saved at the boot that first saw it or at the next, unless the logger had overwritten it by then.
