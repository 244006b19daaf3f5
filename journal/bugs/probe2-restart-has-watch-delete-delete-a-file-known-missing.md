# probe2: restart has watch delete delete a file known missing

**Who found it.** The model tester `probe`, on the unchanged programs of `2e17df333`.

**How it showed.** `watch-delete` deletes a file that it was keeping as missing.

**What it takes.** Two archives are wiped, the third is off, and the gateway restarts with no link.

**What it breaks.** P63, B16.

**Cause, from reading that commit.** `crates/sync/src/publisher/asking.rs:40` is only in memory.

**A fix to try.** Store `missing` with the fates.

**What was tried.** Nothing yet. [The ledger](ledger.tsv) names its test.
