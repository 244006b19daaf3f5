# tally7: no live copy and no alert

**Who found it.** The model tester `tally`, on the unchanged programs of `2e17df333`.

**How it showed.** With a third of the archives dark, confirmed writes have no live copy. Every machine counts `below_three` as 0, and none raises it. With no fork, all do.

**What it takes.** Shares, and a card that was once put back. It writes while its keepers are off. Then the stand-ins go off, and the keepers return.

**What it breaks.** B12, P18.

**Cause, from reading that commit.** `follower/census/by_runs.rs:46,113` count by position until a holder tells of the fork, and no live archive has that side. `follower/stranded.rs:217` also goes by position.

**A fix to try.** Count an announced tip that no live archive has shown as below three. Readers already notice it.

**What was tried.** Nothing yet. [The ledger](ledger.tsv) names its test.
