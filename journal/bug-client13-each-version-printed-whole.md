# client13: a follower printed all of a file's rows with each version

**How it showed.** A model that tested the clients found it. A rolling window of 100 rows gave 600 lines for 105 rows, under six file ids.

**Cause.** Each version is an object of its own, and only a new card's files were compared with earlier ones.

**Fix.** A follower keeps hashes of up to 400,000 dated rows in memory, and leaves out those that the name's last version had. A row with no date may be a new reading, and is printed.
To fetch the version before would take a search of the log for every `put`, mostly in vain. Hashes in the bookmark would let a thief check guesses.

**Still open.** After a follower is started, the next version of each name is printed whole.

**Test.** `a_version_repeats_no_dated_row_of_the_one_before`.
