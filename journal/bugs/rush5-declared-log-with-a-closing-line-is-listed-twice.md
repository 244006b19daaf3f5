# rush5: a declared log with a closing line is listed anew at each growth

**Who found it.** The model tester `rush`, on unchanged programs.

**How it showed.** The class is WRONG. A logger keeps an unended `END` after its last row, and writes new rows over it. `watch-logs` declares the log. Each growth that a scan sees becomes another whole file: 30 rows in three steps gave files of 10, 20 and 30 rows, with a false warning of half a row. So what is listed grows with the square of the log. It breaks P58. It showed in 2 plays of 2. `2e17df333` lists one file (0 of 2), and so does the control (0 of 2).

**Cause.** `has_replaced_its_remnant` in `matching/remnants.rs` spares only a cursor that `has_grown`. At the first growth the closing line has been replaced, so the file is taken for another table. The new cursor has not grown either, and the same happens again.

**Fix.** A file is not taken for another table if rows have been ended where a line stood that was less of a row: one with no digit, or one that does not begin with a number among rows that do.

**Cost.** A closing line that begins with a number, such as `10 rows`, still looks like a reading, and such a log is still listed anew.

**Test.** `testing/known/settled/rush5_declared_log_with_a_closing_line_is_listed_twice.py`, and `a_declared_log_whose_rows_are_written_over_a_closing_line_is_one_file`.
