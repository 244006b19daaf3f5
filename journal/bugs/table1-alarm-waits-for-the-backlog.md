# table1: the flood alarm waits for its log's backlog

**Who found it.** The model that fixed [lens1](lens1-rows-after-a-gap-are-read-under-an-old-header.md), whose cost it is.

**How it showed.** A flood's row has overtaken the backlog of its log, and has arrived. `rows --follow` says that it waits, and prints it only when the gap has filled. Behind a spent budget or a file that is held back, that can take weeks.

**What it breaks.** Q19, and the point of sending the newest rows first. `--stale` prints such rows at once, and JSON lines never wait.

**Cause.** Nothing that has arrived says whether the gap has a new header, and a wrong guess announces a temperature as a flood.

**A fix to try.** Have the gateway note, in an optional field of each part's label, where its file's last header ends. A reader whose gap begins after that need not wait. It must be made when the part is saved, since nobody knows then that it will overtake. With no such field, the reader waits as now.

**What was tried.** [Guesses from the rows](../shortcuts-equal-the-plain-answer.md#rows-that-overtake-a-backlog) were argued and rejected. The field has not been built.

**Test.** `testing/known/bugs/table1_alarm_waits_for_its_logs_backlog.py`.
