# tally5: a loss on a forked log is called safe

**Who found it.** The model tester `tally`, on the unchanged programs of `2e17df333`.

**How it showed.** The archives lose confirmed writes. `sync` says "the data is safe, since three archives have it", `get` gives an older version or "not found" in silence, and the gateway has no alert. With `--shares`, `sync` exits 0 and no machine has an alert. With `--watch`, the log is not saved afresh, and keeps a gap though the logger still has the rows. With no fork, each of these is told or mended.

**What it takes.** The card was once put back. Later all three holders are put back from backups. That is more than two losses, but it is the case that Q123 is for.

**What it breaks.** Q120, Q122, Q123, Q129, P4, P40, P98.

**Cause, from reading that commit.** `losses/rule.rs:36-42` takes a *listed* tip for found, even the gateway's copy with no keys. The other side of the fork holds the positions. `engine/alerts.rs:140` hides `keys_lost` in the same way.

**A fix to try.** Count a tip as found only if it is held with keys. Compare claims by tip.

**What was tried.** Nothing yet. [The ledger](ledger.tsv) names its test.
