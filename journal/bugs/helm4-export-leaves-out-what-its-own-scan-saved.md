# helm4: export leaves out what its own scan saved

**Who found it.** The model tester `helm`, on the unchanged programs of `2e17df333`.

**How it showed.** `export` exits 0 with "0 objects", though its own scan has just saved the logger's rows. `import` exits 0 too, and the office reads the old log with no warning.

**What it takes.** With no link, the receipts empty the outbox. The courier reads the logger out, and exports before the next periodic scan.

**What it breaks.** Q221, P114.

**Cause.** `export` asked whether it had data to carry before it scanned, and an empty outbox said no.

**Fix.** It scans first. `sync`, `close` and `export` all judge the scan's answer by `unseen_by`.

**Cost.** None.

**Test.** Its script in `testing/known/settled`.
