# latch1: a retired archive stops every gateway for good

**Who found it.** The model tester `latch`, on the unchanged programs of `2e17df333`.

**How it showed.** Every gateway stops sending and exporting, for good, with `removal_awaited`. Switching the archive off and importing a fresh courier's file do not help.

**What it takes.** A retired archive is still running. An admin signs any removal with no link, and that laptop is retired before it syncs. It then comes online once.

**What it breaks.** P6, B5.

**Cause, from reading that commit.** The retired archive takes the record, and shows it ahead to gateways that call it as a witness. They await it although its author is out: `crates/sync/src/membership/awaited.rs:74`. Then they refuse the record itself as unsponsored: `crates/roster/src/merge.rs:74`.

**A fix to try.** An archive that knows that it is out should take no new removal. Or let a gateway take a record that it awaits, with its past.

**What was tried.** Nothing yet. [The ledger](ledger.tsv) names its test.
