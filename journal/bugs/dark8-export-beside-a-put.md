# dark8: `export` beside a `put` skipped the check after a start

**Who found it.** A model that attacked the fix of [K29](K29-export-skips-the-check.md), on real processes.

**How it showed.** On a restored card with an empty outbox, `put` and `export` began together. The removed laptop opened the file.

**Cause.** The check was skipped since nothing was waiting, and the file then took whatever had been saved since.

**Fix.** An export that had nothing to check for carries no data. What is saved meanwhile goes in the next. Rows that are being gathered are written first, so they count as waiting.

**Cost.** None.

**Test.** Its script in `testing/known/settled`.
