# lim5: cells that span lines are not read

**Who found it.** A model, in a review of the limits, the journal and the tests of `2e17df333`. The review went by reading.

**How it shows.** A line break in a quoted field, or half a binary record, passes for a row's end; `rows` reads no cell that spans lines, and only gzip. It takes plain use.

**What it breaks.** P59 P170.

**Cause.** The parser read each line alone, so that a torn line could not swallow those after it.

**What is fixed.** `rows` joins up to 64 lines that one quoted cell spans. A line that looks like a row is never taken into a cell, so a torn line still spoils no other.
The row is told at its last line, so a follower that has seen only its start gives it when it ends. No cell spans the edge of retracted bytes.

**What is still open.** A watcher still takes such a line break, or half a binary record, for the end of a row, and saves the rest with the next write. Nothing is lost by that.
To do better it would have to know each file's format. Logs that are compressed with anything but gzip are named, with exit 3, and not read.

**Cost.** Each line's quotes are counted.

**Test.** `a_quoted_cell_may_span_lines_but_never_swallows_a_row` in `crates/rows/tests/accounting.rs` shows the part that is fixed.
`testing/known/bugs/lim5_rows_reads_no_log_that_xz_has_packed.py` shows a part that is open. No decoder was tried for it.

**How far it reaches today.** `rows` does not read a log that was compressed with anything but gzip, nor a quoted cell that spans over 64 lines or has a line like a row.

**How far it reaches today.** A line break inside a quoted field, or half of a binary record that was written separately, is taken for the end of a row. The rest follows with the next write.
