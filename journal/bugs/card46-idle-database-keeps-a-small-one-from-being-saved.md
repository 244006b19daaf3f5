# card46: idle database keeps a small one from being saved

**Who found it.** The model tester `card`, on the unchanged programs of `2e17df333`.

**How it showed.** A small declared database is not saved. Rows that it drops after `sync` exits 0 are lost. There is a remark, but no alert or `not_saved`.

**What it takes.** An idle WAL database of 20 MB lies beside it.

**What it breaks.** Q122, Q152, Q159.

**Cause, from reading that commit.** `matching/checking.rs:246`: all files share one allowance. The stated limit covers only the large, busy file itself.

**A fix to try.** Give each file an allowance, and let `sync` pass it.

**What was tried.** Nothing yet. [The ledger](ledger.tsv) names its test.
