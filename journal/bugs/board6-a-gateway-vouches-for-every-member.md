# board6: a gateway vouches for every member

**Who found it.** The model tester `board`, on the unchanged programs of `2e17df333`.

**How it showed.** A gateway's page says "Every member has seen every removal" when one has not.

**What it takes.** Stop one gateway, remove a second, and open a third's page.

**What it breaks.** P98.

**Cause, from reading that commit.** A gateway cannot know that.

**What was tried.** Nothing yet. [The ledger](ledger.tsv) names its test.
