# teal2: A Unix `timestamp` loses to the time of receipt

**Who found it.** A model tester found it, on the unchanged programs.

**How it showed.** The class is WRONG, and it takes only plain use. In `id,received,timestamp,level`, whose `timestamp` has Unix times of May 2026, `rows` dates each row by `received`, with exit 0 and no warning. With `id,rtc,timestamp`, whose `rtc` was never set, all rows are of 2000. JSON lines, milliseconds and the heading `unix_time` do the same. It breaks P170. The script showed it in three plays of three, and all is well with `--control`. `2e17df333` does not have it, and it came with `f47ea7c81`.

**Cause.** `is_an_uptime` in `timing.rs` makes any count since 1970 `Rank::Unlikely` if it stands after a written time that is over a day away. It asks neither whether the count is of the present age, nor whether the first column is named.

**Fix.** A count since 1970 is taken for an uptime only after a column with a claim of its own: one whose heading names a time, or the first of all. The first of all has none against `timestamp`, `ts`, `unix` or `epoch`, or if it is such as `received`. The count's size could not decide, since an uptime of two weeks in milliseconds is a Unix time of 2008.

**Cost.** In `id,rtc,Time (ms)`, an uptime that is long enough to pass for a Unix time is taken for one, since only its heading names a time.

**Tests.** `testing/known/settled/teal2_unix_timestamp_loses_to_time_of_receipt.py`, and `a_unix_timestamp_counts_before_a_time_that_no_heading_names` in crates/rows/tests/plain.rs.
