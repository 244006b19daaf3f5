# user65: equal headings mix sensors after an inserted column

**Who found it.** The model tester `user`, on the unchanged programs of `2e17df333`.

**How it showed.** After an inserted column, `Temp_4` silently mixes two sensors.

**What it breaks.** P170.

**Cause.** Equal headings were numbered by their places in the row.

**Fix.** They are numbered among themselves, with their count: `Temp`, `Temp_2of3`, `Temp_3of3`. Plain `Temp_3` was not used, since it would have meant another sensor than before, in silence. [The design](../rows-by-evidence.md) has the options.

**Cost.** A script that names `Temp_3` fails, with the list of names.

**Tests.** `testing/known/settled/user65_equal_headings_mix_sensors_after_an_inserted_column.py`, and `equal_headings_go_by_their_own_order` in `crates/rows/tests/accounting.rs`.
