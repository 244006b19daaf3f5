# card61: preallocated file filled by raw writes is never read again

**Who found it.** The model tester `card`, on the unchanged programs of `2e17df333`.

**How it showed.** New records never arrive. `sync` and `close` exit 0.

**What it takes.** While the card is away, a logger fills a preallocated file's sectors directly, which moves no time.

**What it breaks.** Q151, Q122.

**Cause, from reading that commit.** `found.rs`, `is_due`: a settled stamp is trusted across mounts.

**A fix to try.** Compare files after a new mount, or at `close`.

**What was tried.** Nothing yet. [The ledger](ledger.tsv) names its test.
