# user57: two loggers equal rows merge despite serial numbers

**Who found it.** The model tester `user`, on the unchanged programs of `2e17df333`.

**How it showed.** Two gauges headed `SerialNumber:` silently share their equal rows.

**What it breaks.** ROWS.md.

**Cause.** Four spellings of the label were known, and only its first use was tried.

**Fix.** Any word that ends in `serial`, with or without `number`, `num`, `no`, `nr` or `id`, is the label, and so are the forms of `SN`. One with no number after it is passed over. [The design](../rows-by-evidence.md) has the options.

**Cost.** None is known.

**Tests.** `testing/known/settled/user57_two_loggers_equal_rows_merge_despite_serial_numbers.py`, and `serial_numbers_part_instruments_however_they_are_labelled` in `crates/rows/tests/accounting.rs`.
