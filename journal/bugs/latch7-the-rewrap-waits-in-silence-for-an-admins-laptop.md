# latch7: the rewrap waits in silence for an admins laptop

**Who found it.** The model tester `latch`, on the unchanged programs of `2e17df333`.

**How it showed.** The rewrap does not begin while only an analyst's laptop runs. The history stays open to the removed laptop, with no alert, and `status` says to leave a laptop running.

**What it takes.** An admin retires her own laptop. Two concurrent removals do the same.

**What it breaks.** P92.

**Cause, from reading that commit.** Only an admin mints, and nothing is rewrapped without a usable generation: `crates/reader/src/keys/grant.rs:49`, `crates/reader/src/keys/rewrap.rs:256`.

**A fix to try.** Raise an alert while no generation is usable, and say that it takes an admin's laptop.

**What was tried.** Nothing yet. [The ledger](ledger.tsv) names its test.
