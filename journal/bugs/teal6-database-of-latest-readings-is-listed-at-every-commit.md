# teal6: A database of latest readings is listed anew at every commit

**Who found it.** A model tester found it, on the unchanged programs.

**How it showed.** The class is WRONG, with no loss, and it takes only plain use. A table `latest(channel integer primary key, unit, time, value)` of 32 channels, whose unit is `degC`, leaves one listed snapshot for each commit. So does an outbox of one or two rows. In one further play, so did 32 rows that are named by site and sensor, and a growing log in which each commit updates a column of all rows. It breaks what docs/WATCHING.md says of new values for the same few things. The script showed it in three plays of three, and all is well with `--control`. `2e17df333` does not have it. The script is `teal6_database_of_latest_readings_is_listed_at_every_commit.py`.

**Cause.** `Names::add` in `tables.rs` takes a row's text for its name, and gives up when two rows share it, though each has its own key. `is_updated_in` needs equal counts even for a table of one or two rows.

**A fix to try.** Fall back to the row's key if the text repeats. Take two tables that both have fewer than `FEW_ROWS` for an update, and leave the rest to `SELDOM`.
