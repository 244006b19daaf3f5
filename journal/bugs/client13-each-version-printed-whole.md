# client13: a follower printed all of a file's rows with each version

**How it showed.** A model that tested the clients found it. A rolling window of 100 rows gave 600 lines for 105 rows, under six file ids.

**Cause.** Each version is an object of its own, and only a new card's files were compared with earlier ones.

**What was tried.** A follower kept hashes of dated rows in memory, and left out those that the name's last version had. That [dropped new readings](desk1-follower-drops-new-readings.md), so it was taken out.
To fetch the version before would take a search of the log for every `put`, mostly in vain. Hashes in the bookmark would let a thief check guesses.

**Fix.** See [rows that are carried over](../carried-rows.md).

**Test.** `a_version_that_goes_on_from_the_last_gives_only_its_new_rows_unless_the_old_could_be_new_too`, and the script.

**Cost.** The last version is fetched again, and after a restart so are 256 labels of each log.
