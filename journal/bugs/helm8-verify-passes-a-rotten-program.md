# helm8: verify passes a rotten program

**Who found it.** The model tester `helm`, on the unchanged programs of `2e17df333`.

**How it showed.** `verify` says "Intact" beside a rotten program in a slot, or a rotten patch on an archive.

**What it takes.** One flipped bit.

**What it breaks.** P23.

**Cause, from reading that commit.** Nothing reads `programs/` (`node/src/verify.rs:158`).

**A fix to try.** Check the slots and the patches against their hashes.

**What was tried.** Nothing yet. [The ledger](ledger.tsv) names its test.
