# card53: compressed logs take a gateway to 100 mib

**Who found it.** The model tester `card`, on the unchanged programs of `2e17df333`.

**How it showed.** A gateway takes 99 MiB, or 55 with `--unended`.

**What it takes.** 24 logs grow and are gzipped while it is off, or 8,000 tables end in a wide unended row.

**What it breaks.** P111.

**Cause, from reading that commit.** `matching/compressed.rs:21` and `matching/remnants.rs:19` bound each file, and not the sum.

**A fix to try.** Bound the bytes of all, or spool them.

**What was tried.** Nothing yet. [The ledger](ledger.tsv) names its test.
