# card59: todays log is not found beside a hard link

**Who found it.** The model tester `card`, on the unchanged programs of `2e17df333`.

**How it showed.** Today's log is "not found", and `rows 'level-*.csv'` exits 0 without today.

**What it takes.** `current.csv` is a hard link to it. No user's page says that this matters.

**What it breaks.** P171, "a name always reads as the logger's present file".

**Cause, from reading that commit.** `matching/mod.rs:195` saves one name of the two.

**A fix to try.** Record the second name, or warn.

**What was tried.** Nothing yet. [The ledger](ledger.tsv) names its test.
