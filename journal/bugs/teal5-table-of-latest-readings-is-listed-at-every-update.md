# teal5: A table of latest readings is listed anew at every update

**Who found it.** A model tester found it, on the unchanged programs.

**How it showed.** The class is WRONG, with no loss, and it takes only plain use. Four updates leave four listed files, so a file that is written each minute adds 1,440 a day to `ls` and `get -r`. It shows with four sensors that are polled two seconds apart, with forty sensors of one moment whose name stands first, with a rolling window that has the index that pandas writes, and with a log of times of day that gains rows at its top. In one further play, so did `last_read,TIME` above `last_sent,TIME`, 400 named values, and a day's 24 hours that are filled in as they pass. It breaks what docs/WATCHING.md says of windows and of tables of latest readings. The script showed it in three plays of three, and all is well with `--control`. `2e17df333` does not have it. The script is `teal5_table_of_latest_readings_is_listed_at_every_update.py`.

**Cause.** In `Sample::sequel`, a timed table is of present values only if it has one row or is no series. `is_of_one_moment` in `outline.rs` needs the very same time at the start of the first and last rows. The index of pandas changes every row's hash. For a newest-first log of times of day, `ends_alike` is always true, so `may_be_chance` overrides five matching rows.

**A fix to try.** Keep a hash of the rows' names, as `tables.rs` does, and call it an update if they are the same and the times span only minutes. Give `GoesOn` if all five rows match and the file is longer. Otherwise say in the documents which tables need `watch-overwritten`.
