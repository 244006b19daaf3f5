# sedge3: A column that names the site's zone overrides a heading that says UTC

**Who found it.** A model tester found it.

**How it showed.** Its class is WRONG, and it breaks P170. Under `datetime_utc,timezone,level`, with `EST` in the second column, 08:00 UTC is given as `08:00-05:00`, with exit 0 and no warning. `Time (UTC)` beside a column `tz` with `-5` does the same. It showed in 3 plays of 3, and the control passed. The release 2e17df333 does not have it.

**Cause.** `column_of_zones` in `crates/rows/src/timing.rs` now takes any column called `tz` or `timezone`, and `Dated::read` in `clock.rs` prefers it to the heading, by `own_zone.or(self.zone)`.

**Fix.** A fixed zone in the time's own heading or unit stands, and a column of zones is then only a value.

**Cost.** None is known.

**Tests.** `testing/known/settled/sedge3_zone_column_overrides_utc_heading.py` shows it, and `the_zone_in_the_times_own_heading_stands` in `crates/rows/tests/plain.rs`.
