# crest3: honest archives fail audits under overload

**Who found it.** The model tester `crest`, on the unchanged programs of `2e17df333`.

**How it showed.** Honest archives fail audits, so `audit_failed` is raised and their copies stop counting.

**What it takes.** crest1, for two or three minutes.

**What it breaks.** P24, P20.

**Cause, from reading that commit.** The verdict is at `follower/audit.rs:505`. Which path led there is not traced.

**A fix to try.** Never take silence for `Missing`, as line 245 does. Give no verdict while most peers are late.

**What was tried.** Nothing yet. [The ledger](ledger.tsv) names its test.
