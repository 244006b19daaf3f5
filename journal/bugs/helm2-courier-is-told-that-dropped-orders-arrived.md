# helm2: courier is told that dropped orders arrived

**Who found it.** The model tester `helm`, on the unchanged programs of `2e17df333`.

**How it showed.** `import` says "It had 2 new orders for this gateway" and exits 0, but has thrown them away. They are not carried out after the trial either.

**What it takes.** Orders on the visit that brings a courier's trial its receipts.

**What it breaks.** P130, Q221, Q223.

**Cause, from reading that commit.** `node/src/orders/station.rs:320` drops orders on trial, and `trip.rs:35` still counts them.

**A fix to try.** Keep them until the trial ends, or exit 3.

**What was tried.** Nothing yet. [The ledger](ledger.tsv) names its test.
