# coot1: A first column of times is refused beside a boot time

**Who found it.** A model tester found it, on the unchanged programs.

**How it showed.** The class is WRONG, though it is a refusal with exit 3, and it takes only plain use. `rows` gives no row of `created_at,boot_time,level` once `boot_time` has changed, since the time "could be" either column. `received_at,last_rain_time` does the same (`--rain`), and so does a file of one row. It breaks P170. docs/ROWS.md says that a `created_at` which is the first column of all does not give way, though it also allows a refusal when two columns are equally likely. Both forms showed in three plays of three, and the control passed. 2e17df333 does not have it. A build from before 5a1b19f4a has it too.

**Cause.** This is from reading the code. `Reading::may_replace` in `crates/rows/src/timing.rs` makes a later column of the same rank a rival unless it `stands_still`, which one change of value ends.

**A fix to try.** A later column that repeats itself in most rows should be no rival to a first column that moves on in every row.
