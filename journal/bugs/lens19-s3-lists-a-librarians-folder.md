# lens19: s3 lists a librarians folder

**Who found it.** The model tester `lens`, on the unchanged programs of `2e17df333`.

**How it showed.** `ListObjectVersions` shows an empty folder for the librarian.

**What it takes.** A delimiter.

**What it breaks.** Q187.

**Cause, from reading that commit.** `reader/src/list/mod.rs:474`.

**A fix to try.** Pass over the index's names.

**What was tried.** Nothing yet. [The ledger](ledger.tsv) names its test.
