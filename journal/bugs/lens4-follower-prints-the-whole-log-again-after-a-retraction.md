# lens4: follower prints the whole log again after a retraction

**Who found it.** The model tester `lens`, on the unchanged programs of `2e17df333`.

**How it showed.** The alarm prints the log's whole history again: 1,004 rows for 3.

**What it takes.** The newest part is retracted, or (`--theft`) becomes suspect.

**What it breaks.** P170, Q19.

**Cause.** `table/src/input.rs:120` knows no file that is shorter.

**Fix.** A follower never forgets a version. It asks the catalog whether a shorter file is the start of one that it has had, even if the rest is retracted or suspect. The property test then showed that a replacement gateway which saves the same log repeats the suspect rows, so a follower also remembers the last 4,096 rows of each station.

**Cost.** About 60 MB for 420 stations, by estimate, and a second merge of each pass's rows. Older suspect rows that are saved again are still printed again.

**Tests.** `testing/known/settled/lens4_follower_prints_the_whole_log_again_after_a_retraction.py`, and crates/table/tests/shortcuts, the seeded property test.
