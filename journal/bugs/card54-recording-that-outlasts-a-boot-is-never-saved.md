# card54: recording that outlasts a boot is never saved

**Who found it.** The model tester `card`, on the unchanged programs of `2e17df333`.

**How it showed.** A recording is never saved, with no alert.

**What it takes.** Packing it takes longer than each boot.

**What it breaks.** P98, P64.

**Cause, from reading that commit.** `packer.rs:105` begins again at each start.

**A fix to try.** After a failed try, pack it quickly or in parts.

**What was tried.** Nothing yet. [The ledger](ledger.tsv) names its test.
