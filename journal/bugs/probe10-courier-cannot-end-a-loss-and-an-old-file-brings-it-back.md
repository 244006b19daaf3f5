# probe10: courier cannot end a loss and an old file brings it back

**Who found it.** The model tester `probe`, on the unchanged programs of `2e17df333`.

**How it showed.** A gateway with no link keeps `below_three` after the lost write is back. With `--again`, an old file brings the alert back.

**What it takes.** The archives ran on old backups during a courier's trip.

**What it breaks.** P20, P67.

**Cause, from reading that commit.** `crates/sync/src/courier/losses.rs:44, 102`.

**A fix to try.** Carry a signed "found", and number the questions.

**What was tried.** Nothing yet. [The ledger](ledger.tsv) names its test.
