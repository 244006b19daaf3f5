# latch3: a removed machines unsent data cannot be rescued

**Who found it.** The model tester `latch`, on the unchanged programs of `2e17df333`.

**How it showed.** A removed gateway or laptop is told to rescue its unsent data with `export`. No `import` takes that file, and its advice to sync and try again never helps.

**What it takes.** The machine has one record, such as an admission, from an admin who was removed before any member saw it.

**What it breaks.** B16, P82.

**Cause, from reading that commit.** The roster is refused, as Q224 intends: `crates/sync/src/courier/letter.rs:174`. The capsule's heads name that record, so the objects are refused too: `crates/sync/src/courier/parcel.rs:85`.

**A fix to try.** Let an admin sponsor such records at `import`, after seeing them. At least name `recover restate --keep` in the message.

**What was tried.** Nothing yet. [The ledger](ledger.tsv) names its test.
