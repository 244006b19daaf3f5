# sedge11: After a new header of two names, temperatures are given as levels

**Who found it.** A model tester found it.

**How it showed.** Its class is WRONG, and it breaks P170 and Q6. A logger is given a new program, and writes `timestamp,temp` in a file that began with `time,level`. Its temperatures are given in the column `level`. The exit code is 3, but the message says only that one line has no date, so a user who adds `--stale` gets false levels. It showed in 3 plays of 3, and the control passed. The release 2e17df333 does not have it.

**Cause.** For user66, `gives_way_to` in `crates/rows/src/body.rs` refuses a header of two names unless its first heading is the same, or the width changes.

**A fix to try.** Accept it, with the remark `NewNames`, if its first heading names only the time and is spelled unlike a message. Or else say that the rows below may be under the wrong headings.
