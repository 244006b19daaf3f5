# card43: preallocated log cannot be read

**Who found it.** The model tester `card`, on the unchanged programs of `2e17df333`.

**How it showed.** `get`, `get -r` and `rows` exit 3, for a "rest" that does not exist. With `--fast`, the gateway spins, and `sync` never ends.

**What it takes.** A log is preallocated with over 16 MiB unfilled.

**What it breaks.** P58, P30, P4.

**Cause, from reading that commit.** `tracker/cutting.rs:270` counts the padding in `more_follows`.

**A fix to try.** Use the filled length.

**What was tried.** Nothing yet. [The ledger](ledger.tsv) names its test.
