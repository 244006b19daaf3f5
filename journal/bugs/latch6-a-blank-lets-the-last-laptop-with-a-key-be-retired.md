# latch6: a blank lets the last laptop with a key be retired

**Who found it.** The model tester `latch`, on the unchanged programs of `2e17df333`.

**How it showed.** `remove --not-stolen` retires the last laptop that can open replicated data. Then `status` says "Nothing is wrong", and 0 to rewrap.

**What it takes.** A new laptop is enrolled with no link, by an admin who has missed a generation. It retires the minter's laptop, syncs, and retires the other.

**What it breaks.** Q80, P94.

**Cause, from reading that commit.** The new laptop takes the generation for lost, since its envelopes are signed by a removed admin, though one is addressed to a member. It posts blanks: `crates/reader/src/keys/rewrap.rs:299`. Those empty the lists on which the proof rests: `crates/reader/src/keys/last.rs:68`.

**A fix to try.** The proof must count capsules that have only a blank. Or refuse whenever only the leaving laptops have a generation.

**What was tried.** Nothing yet. [The ledger](ledger.tsv) names its test.
