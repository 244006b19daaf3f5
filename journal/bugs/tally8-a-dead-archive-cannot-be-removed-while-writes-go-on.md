# tally8: a dead archive cannot be removed while writes go on

**Who found it.** The model tester `tally`, on the unchanged programs of `2e17df333`.

**How it showed.** `remove` of a dead archive is refused, up to six times of six: "N objects would be left with fewer than three live copies … or add --force". Each write had three receipts within 0.3 s.

**What it takes.** Shares, archives that only dial, and 32 gateways that write.

**What it breaks.** P76, P15.

**Cause, from reading that commit.** `crates/node/src/admin/copies.rs:203` waits 5 s for the count to come right. Lists of archives that only dial come every 8 s (`follower/probe.rs:210`).

**A fix to try.** Probe those afresh before each count.

**What was tried.** Nothing yet. [The ledger](ledger.tsv) names its test.
