# sedge11: After a new header of two names, temperatures are given as levels

**Who found it.** A model tester found it.

**How it showed.** Its class is WRONG, and it breaks P170 and Q6. A logger is given a new program, and writes `timestamp,temp` in a file that began with `time,level`. Its temperatures are given in the column `level`. The exit code is 3, but the message says only that one line has no date, so a user who adds `--stale` gets false levels. It showed in 3 plays of 3, and the control passed. The release 2e17df333 does not have it.

**Cause.** For user66, `gives_way_to` in `crates/rows/src/body.rs` refuses a header of two names unless its first heading is the same, or the width changes.

**Fix.** Two names are new headings, with a warning, if the first names only the time and they do not read like a message. A message has a state such as `set` or `synchronised`, or is a capital `Time` or `Date` before a small letter.

**Cost.** That is still a guess. `Time,temp` after `stamp,level` is taken for a message, with exit 3, and `time,jump` for headings, with a warning.

**Tests.** `testing/known/settled/sedge11_new_header_of_two_names_is_ignored.py` shows it, and `two_new_names_are_headings` in `crates/rows/tests/plain.rs`.
