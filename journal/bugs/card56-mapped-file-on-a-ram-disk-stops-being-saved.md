# card56: mapped file on a ram disk stops being saved

**Who found it.** The model tester `card`, on the unchanged programs of `2e17df333`.

**How it showed.** A file stops being saved, and reads old in silence until a `sync` by hand.

**What it takes.** A file over 4 MiB on tmpfs is changed through a memory map.

**What it breaks.** Q151, P98.

**Cause, from reading that commit.** `found.rs:280`, and `is_due`: a comparison that finds a change does not end its stillness.

**A fix to try.** Count stillness afresh after such a change.

**What was tried.** Nothing yet. [The ledger](ledger.tsv) names its test.
