# keel5: four copies are kept at two sites of three

**Who found it.** The model tester `keel`, on the unchanged programs of `2e17df333`.

**How it showed.** For about one station in seven, all copies are at two sites, and the third site has none.

**What it takes.** `copies 4`, with nine healthy archives at three sites.

**What it breaks.** Q244.

**Cause, from reading that commit.** crates/sync/src/shares/line.rs:39 rounds a third up, which allows two and two. crates/sync/src/holder/placement.rs:76 ranks a keeper above another site.

**A fix to try.** Give the first three places to different sites.

**What was tried.** Nothing yet. [The ledger](ledger.tsv) names its test.
