# rush5: a declared log with a closing line is listed anew at each growth

**Who found it.** The model tester `rush`, on unchanged programs.

**How it showed.** The class is WRONG. A logger keeps an unended `END` after its last row, and writes new rows over it. `watch-logs` declares the log. Each growth that a scan sees becomes another whole file: 30 rows in three steps gave files of 10, 20 and 30 rows, with a false warning of half a row. So what is listed grows with the square of the log. It breaks P58. It showed in 2 plays of 2. `2e17df333` lists one file (0 of 2), and so does the control (0 of 2).

**Cause.** `has_replaced_its_remnant` in `matching/remnants.rs` spares only a cursor that `has_grown`. At the first growth the closing line has been replaced, so the file is taken for another table. The new cursor has not grown either, and the same happens again.

**What was tried.** A line was taken for a closing line if rows had been ended where it stood, and it looked less like a row than they. That lost readings in silence, which is [vole1](vole1-a-declared-tables-row-of-words-is-lost-in-silence.md), so it was undone: a repeat that warns is the lesser harm. The code is in `experiments/closing-lines-and-varying-readings.patch`.

**Test.** `testing/known/bugs/rush5_*.py`, which is expected to fail.
