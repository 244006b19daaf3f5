# user61: usgs zone column is ignored

**Who found it.** The model tester `user`, on the unchanged programs of `2e17df333`.

**How it showed.** USGS's `lev_tz_cd` is ignored: seven hours out with `--zone UTC`. Real file.

**What it breaks.** ROWS.md.

**Cause.** Only a column called exactly `tz_cd` gave a row's zone.

**Fix.** The nearest column after the date counts whose name ends in `tz_cd` or `time_datum_cd`, or is `tz` or `timezone`. [The design](../rows-by-evidence.md) has the options.

**Cost.** Such tables' times now have offsets.

**Tests.** `testing/known/settled/user61_usgs_zone_column_is_ignored.py`, and `each_row_gets_its_own_zone` in `crates/rows/tests/times.rs`.
