# T07: a stolen admin's valid records took cubic time to check

**How it showed.** 1.1 MB of records took 18 minutes at every start. 1.3 MB after a restatement froze every archive.

**Cause.** Each record is judged on its own past, and `roster/view.rs` worked out every removal's effect and every machine's standing again at each question. Several plans and indexes had such loops too.

**Fix.** A view works out each machine's removals, appointments and standing once. What is left grows with pairs of records, so each such pair now adds to the roster's weight (`roster/limits.rs`): admissions of one key
or name, removals of one machine, a gateway and those that it replaces, and a record and each appointment or removal. A roster that would be slow is full first. Who belongs is decided as before.

**Test.** `crates/roster/tests/roster/costs.rs` fills a roster in eight ways. With the old rules, the two that follow the scripts had not ended after four minutes, and four more found the roster not full.
These are the times in a test build, on a busy x86-64, for a full roster:

| What the thief signs | To merge it all | To load | One more record |
|---|---|---|---|
| A line of 200 admins, all removed 60 times | 2.0 s | 1.8 s | 6 ms |
| A line of 950 admins, each removed twice | 1.2 s | 1.2 s | 12 ms |
| One laptop admitted and removed thousands of times, after a restatement | 0.9 s | 0.9 s | 6 ms |
| A line of 850 gateways, and their names again | 0.6 s | 0.7 s | 18 ms |
| The other four | 0.5 s at most | 0.5 s at most | 15 ms at most |
| Nothing: 420 honest gateways, each replaced twice, which is not full | 0.3 s | 0.3 s | 11 ms |

Each restatement adds twice the first room, and since the pairs are weighed, we expect the time to grow in step with that. A gateway's board was not measured.

**Cost.** An honest roster is full a little sooner: each record weighs two bytes more for each appointment, and one for each eight removed machines. One that was all but full may need a restatement after the upgrade.

**Attacked.** We read the old and the new rules side by side, and found no roster whose members differ, and no remembered answer that outlives what it rests on. The release before stopped honest admins at 1,261
replacements among 420 gateways, and at 1,197 among 1,000. Neither roster is full now (`as_many_replacements_as_the_release_before_allowed_do_not_fill_a_roster`), though its admins may have to restate before they admit more.
