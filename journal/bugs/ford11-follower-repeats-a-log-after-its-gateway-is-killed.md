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
The whole log then takes the old file's place in the listing. `earlier_versions` (`crates/table/src/input.rs`) matches only by a file's key and by a part that ended at the old size, so it finds no earlier version.
`Session::news` (`crates/table/src/session.rs:196`) therefore takes every row for new. The causes come from reading the code.

**A fix to try.** Have the follower recognise a file that begins with all the bytes of one that it has had, whatever its key. That covers every other reason for saving a log afresh.
Also note the gathering durably in the cursors before the outbox is replaced, so that a start can finish it and need not send the log again.
