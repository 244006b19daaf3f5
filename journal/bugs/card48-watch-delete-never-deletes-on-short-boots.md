# card48: watch delete never deletes on short boots

**Who found it.** The model tester `card`, on the unchanged programs of `2e17df333`.

**How it showed.** `--watch-delete` never deletes, so plaintext stays and the card fills. There is no alert.

**What it takes.** Each boot is shorter than `watch-finished-after`.

**What it breaks.** WATCHING.md, "Deleting files".

**Cause, from reading that commit.** `found.rs:280` counts only this run.

**A fix to try.** Add up uptime in the cursor.

**What was tried.** Nothing yet. [The ledger](ledger.tsv) names its test.
