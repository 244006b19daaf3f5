# user74: first reading under a header is lost when overwritten

**Who found it.** The model tester `user`, on the unchanged programs of `2e17df333`.

**How it showed.** A header and one unended reading are overwritten in place. The first reading is never saved.

**What it breaks.** WATCHING.md, K7's fix.

**Cause, from reading that commit.** `crates/frontends/src/watch/tracker/cutting.rs:232,250` replaces the remnant.

**A fix to try.** Save it first.

**What was tried.** Nothing yet. [The ledger](ledger.tsv) names its test.
