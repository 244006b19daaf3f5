# user52: ambiguous dates take another files order

**Who found it.** The model tester `user`, on the unchanged programs of `2e17df333`.

**How it showed.** Ambiguous dates silently take another file's order. July becomes January to March.

**What it breaks.** ROWS.md.

**Cause.** `crates/table/src/table.rs:52`.

**Fix.** A file takes the order of its station's like files only if its own rows lie no closer together in another, and `rows` then says so. Otherwise it is left out, with exit 3.

**Cost.** Daily files of the first twelve days of a month draw one warning for each station, until `--dates` is given.

**Tests.** `testing/known/settled/user52_ambiguous_dates_take_another_files_order.py`, and `an_order_of_dates_is_not_borrowed_from_a_retracted_file_or_against_a_files_own_rows` in crates/table/tests/tables.rs.
