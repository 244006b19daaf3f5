# helm4: export leaves out what its own scan saved

**Who found it.** The model tester `helm`, on the unchanged programs of `2e17df333`.

**How it showed.** `export` exits 0 with "0 objects", though its own scan has just saved the logger's rows. `import` exits 0 too, and the office reads the old log with no warning.

**What it takes.** With no link, the receipts empty the outbox. The courier reads the logger out, and exports before the next periodic scan.

**What it breaks.** Q221, P114.

**Cause, from reading that commit.** `may_carry_data` is decided before the scan (`cli/src/commands/courier.rs:288`), and an empty outbox makes it false (`node/src/courier/export.rs:140`).

**A fix to try.** Scan first, or exit 3 if anything was left out.

**What was tried.** Nothing yet. [The ledger](ledger.tsv) names its test.
