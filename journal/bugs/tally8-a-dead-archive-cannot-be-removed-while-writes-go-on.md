# tally8: a dead archive cannot be removed while writes go on

**Who found it.** The model tester `tally`, at `2e17df333`.

**How it showed.** With shares, archives that only dial and 32 gateways that write, `remove` of a dead archive was refused up to six times of six, and advised `--force` (P76). Each write had had three receipts within 0.3 s.

**Cause.** The laptop gave its count 5 s to come right, and heard the lists of archives that only dial every 8 s.

**Fix.** While any object seems at risk, it asks every archive for its list each second, through another if need be (`node/admin/copies.rs`).

**Cost.** Up to five more heartbeats from each archive, for a removal that would otherwise be refused.

**Test.** `testing/known/settled/tally8_a_dead_archive_cannot_be_removed_while_writes_go_on.py`.
