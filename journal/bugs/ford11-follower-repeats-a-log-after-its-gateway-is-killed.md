# ford11: `rows --follow` prints a whole log again after its gateway is killed

**Who found it.** A model tester found it, in the record of a load with kills and power cuts.

**How it showed.** The class is WRONG. A gateway watches a log, and holds its newest rows to gather them. It is killed, or loses power, just as a `put` makes it gather them.
At its next start it saves the whole log again. A running `rows --follow` then prints all the old rows as news, with no warning: 500 of 505 came twice.
`get -r` still gives the right files. The same happens if the log is rotated while the gateway is off.
It breaks P170, Q19 and B14. Saving the log whole again also goes against Q113, though I did not measure the radio's bytes.
It showed in 3 plays of 3, and in two more by hand. The control, which kills the gateway a little later, passes.
The script slows each flush, which only widens the moment. With no slowing it came once in the load, and on two of eight gateways in 50 s of kills that were aimed at a `put`.
It has the symptom of lens4 and lens9, but takes no retraction, librarian or `--stale`.

**Cause.** `replace_held` (`crates/frontends/src/watch/round.rs:170`) first replaces the held objects in the outbox, and only then commits the cursors.
After a crash between the two, `check_at_start` (`crates/frontends/src/watch/losses.rs:76`) takes the cursor to be ahead of its outbox, and starts the file over.
The whole log then takes the old parts' place in the listing, under the same key. The follower knew a file only by a part that ended at the old size, so it found no earlier version.
`Session::news` (`crates/table/src/session.rs:196`) therefore takes every row for new. The causes come from reading the code.

**Fix.** If no part ends there, the reader finds the earlier version's last part in the catalog, and asks whether the marks lead from it to the file's end. The cache and a Parquet folder go by the same answer.
The gateway still saves the log again, which costs only radio.

**Cost.** None.

**Test.** `testing/known/settled/ford11_follower_repeats_a_log_after_its_gateway_is_killed.py`. Its log now has 5,500 rows, since the last 4,096 are remembered anyway.
