# Lost, or only out of reach

Status: current

**The problem.** In recorded seed 33004 a read during a split called an object lost, and advised `write-off`. Its three holders were all on the other side. Another laptop called it missing at the same moment.

**The wrong guess** was the reader's own rule, which turns "not handed over" into "lost". That already needs an answer from every archive.
The record showed what set the two laptops apart: the one that was wrong had no running node, so each of its commands was a restart.

**The cause.** A laptop saves the positions that it has counted on three archives, so that it notices if they all lose them. It does not save the archives' claims.
It called a position lost if no archive claimed it, and after a restart a dark archive claims nothing. An admin's `write-off` took its plan from the same list.

| Option | Why it lost, or won |
|---|---|
| Save who claimed each position | The file would grow with archives times stations, and a fourth archive may have fetched a copy since. |
| Say nothing until every archive is heard | The laptop would forget an object that it knows of, if that was never announced. |
| **Call it missing until every archive has given its own list since the start** | Chosen. The read still exits 3, and says to read again later. Only what is lost goes into the plan of a `write-off`. |
