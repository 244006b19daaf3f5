# lens15: stale s3 says 404 of a confirmed file

**Who found it.** The model tester `lens`, on the unchanged programs of `2e17df333`.

**How it showed.** S3 says 404 of a confirmed file.

**What it takes.** `run --stale` with no link.

**What it breaks.** Q233, P32.

**Cause, from reading that commit.** `frontends/src/s3/error.rs:14`, on purpose.

**A fix to try.** Give 503, or amend S3.md.

**What was tried.** Nothing yet. [The ledger](ledger.tsv) names its test.
