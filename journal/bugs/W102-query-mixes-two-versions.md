# W102: DuckDB mixed two versions of a name

**How it showed.** A tester of the clients found it, with no fault. If a name was saved again during a query through the Python package, a CSV was cut to the new version's size, and a Parquet file's old bytes were cached
under the new date, so that every later query gave them. It showed in 47 of 200 rounds.

**Cause.** DuckDB opens a URL, and then asks for its size and date by name. Each of those looked the name up afresh. It also opens a Parquet file again in each thread, and reads all by the first one's footer.

**Fix.** `python/blindmesh/queries.py` answers for the file that the asking thread has open, and gives a Parquet file's later openings the version of the first. An open file no longer has a cycle of references, since DuckDB closes one only by dropping it.

**Test.** `test_a_query_reads_one_version_of_a_name_that_is_saved_meanwhile` and `test_a_query_that_opens_a_name_twice_gets_one_version_and_others_get_the_latest`. Both failed without the fix.

**Cost.** Nothing tells one query from another. So while one has a Parquet file open, another that begins after a save reads the open version too. Both then warn.

**Attacked.** The script found all well in 200 rounds. Views, prepared statements, relations and a query that had failed all read the latest version. Two holes showed, and are mended.
A result that was left unfinished kept a Parquet file open, and of the queries that followed within a second of each other only the first warned that it read the older version. Each opening now warns.
A query that named a CSV twice mixed two versions in silence, in one round of 15. It still can, but now warns, as does any query of a CSV whose older version is open.
`test_every_query_warns_while_an_unfinished_result_holds_an_older_version` and `test_a_query_that_names_a_csv_twice_does_not_mix_two_versions_in_silence` failed without these.

**Later.** Each query begins with a `glob`, so a new query of a Parquet file that an older result holds open now raises `NotWhole`: see `test_a_new_query_is_refused_the_older_version_that_an_unfinished_result_holds`.
A CSV file that is named twice still only warns. Its calls are just those of a second query beside a result that was left open, and that one's answer is right.

We later tried raising `NotWhole` there, and took it back. A trace showed `glob`, `open`, `seek`, `size` and two reads, twice over, in both cases, and the first file was never read again. So the refusal also
failed the next query after any `fetchone`, as `test_a_result_that_is_left_open_holds_back_no_other_query_of_a_csv` showed.

**Why that stayed open.** One query that names the file twice needs the older version at its second opening. A new query beside an unfinished result needs the newer. The calls are the same, so one of them must get the wrong version, or both a refusal.
We gave the commoner one its answer, and had both warn. [A second reading](../second-reading-of-the-last-changes.md#the-proofs) found that to be a choice, and no limit.

**The refusal.** It now raises `NotWhole`, but only where the two cannot be told apart. One query opens all its files from one place in the user's code, so an opening from another place, after another `glob`, is another query's.
A trace of DuckDB 1.5.5 also showed that a connection closes its last result before it globs, so the usual loop of `execute` and `fetchone` never meets the refusal. What does is a loop that keeps unfinished results on other cursors.
It is refused once for each save, since a refusal that lasted would wedge it.

That trace showed a second hole. With `auto_detect = false`, a query globs three times and then opens and closes the file three times, and only the second opening was held to the first one's version. All from that place now are.
`test_a_query_that_names_a_csv_twice_is_refused_two_versions` and `test_a_query_that_opens_a_csv_three_times_in_turn_gets_one_version` failed without these.
