# probe11: one gateways questions stall every archive

**Who found it.** The model tester `probe`, on the unchanged programs of `2e17df333`.

**How it showed.** An honest write takes 4 to 22 s, against 10 ms, since every archive is busy. There is no alert.

**What it takes.** A stolen gateway asks about 420 others, at about 1.5 MB/s to each archive.

**What it breaks.** Q267, P164.

**Cause, from reading that commit.** `crates/sync/src/engine/receive.rs:303`, `crates/sync/src/losses/checks.rs:218`.

**A fix to try.** Let a gateway ask only about itself.

**What was tried.** Nothing yet. [The ledger](ledger.tsv) names its test.
