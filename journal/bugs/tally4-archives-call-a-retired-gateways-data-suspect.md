# tally4: archives call a retired gateways data suspect

**Who found it.** The model tester `tally`, on the unchanged programs of `2e17df333`.

**How it showed.** Archives count 20 trusted objects as `suspect` for good, and others count none. In the load they counted 0, 4, 11, 223 and 236.

**What it takes.** Shares and a fork. The gateway is closed and retired while an archive with a piece of its log is off.

**What it breaks.** P82.

**Cause, from reading that commit.** `follower/census/by_runs.rs:260` takes a fork's second side for suspect if any run there ends in a tip that the removal did not name.

**A fix to try.** Pass over runs that lie within a trusted one.

**What was tried.** Nothing yet. [The ledger](ledger.tsv) names its test.
