# lim3: a log is taken for another

**Who found it.** A model, in a review of the limits, the journal and the tests of `2e17df333`. The review went by reading.

**How it shows.** An undated log that replaces another and begins with the same bytes is taken for the same log; a deleted log is taken for moved if another gauge's equal table appears. It takes plain use.

**What it breaks.** P60.

**Cause.** Bytes were believed before identity, since some loggers add to a log by writing a new copy of it.

**Fix. It is only narrowed.** If the gateway has seen an undated log grow in place, another file under its name is another log, whatever it begins with. And a deleted log has not moved to a file that is older than its last row.

What is left has no sign on the disk. A log that is replaced while the gateway is off looks like a folder that was restored, and one that is begun again in place keeps its identity. An equal table that is newer than the deleted log is just what `cp` and `rm` leave.

**Cost.** An undated log that grew in place, and is once rewritten by a rename with rows added, is listed twice.

**Test.** `an_undated_log_that_takes_the_place_of_one_that_grew_is_another_though_it_begins_alike` and `a_deleted_log_has_not_moved_to_an_equal_table_that_is_older_than_its_last_row`. A script in `testing/known/bugs` shows the rest.

**How far it reaches today.** An undated log that begins with all the bytes of the last is taken for the same log, if it replaces that in place or while the gateway is off.
