# card52: upload with no length saves an empty file

**Who found it.** The model tester `card`, on the unchanged programs of `2e17df333`.

**How it showed.** S3 answers 200, and saves an empty file.

**What it takes.** A `PUT` has a body and no `Content-Length`. Amazon answers 411.

**What it breaks.** P1, P52.

**Cause, from reading that commit.** `s3/body.rs:147` checks only a length that is given.

**A fix to try.** Refuse it unless it is chunked.

**What was tried.** Nothing yet. [The ledger](ledger.tsv) names its test.
