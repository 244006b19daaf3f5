# probe3: watch delete deletes an earlier runs file just called missing

**Who found it.** The model tester `probe`, on the unchanged programs of `2e17df333`.

**How it showed.** `watch-delete` deletes a file just after `sync` has called it missing.

**What it takes.** The same, with a file that was sent while deletion was off.

**What it breaks.** P63, B16.

**Cause, from reading that commit.** `crates/frontends/src/watch/tracker/proof.rs:61` heeds only `Unannounced`.

**A fix to try.** Always keep positions, or let any lack block earlier runs' files.

**What was tried.** Nothing yet. [The ledger](ledger.tsv) names its test.
