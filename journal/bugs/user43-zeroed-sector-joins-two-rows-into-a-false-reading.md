# user43: zeroed sector joins two rows into a false reading

**Who found it.** The model tester `user`, on the unchanged programs of `2e17df333`.

**How it showed.** A zeroed sector joins two rows: a level of 1.10 reads as 127, and 17 rows vanish. Silent.

**What it breaks.** P170, P171.

**Cause.** `Lines` deleted every zero byte before it split lines, so the two ends of a hole met.

**Fix.** Zeros are counted, not deleted. A line with zeros inside it is not understood. One that follows a run of zeros is a row only if it begins with its whole date, and then with a warning. One zero at a line's end or start, and zeros at the file's end, are still passed over. UTF-16 with no byte-order mark, which the deleting happened to read, is now decoded as that. [The design](../rows-by-evidence.md) has the options.

**Cost.** A row with a stray zero inside a cell is left out, with exit 3.

**Tests.** `testing/known/settled/user43_zeroed_sector_joins_two_rows_into_a_false_reading.py`, and `zeros_never_join_two_rows` in `crates/rows/tests/accounting.rs`.
