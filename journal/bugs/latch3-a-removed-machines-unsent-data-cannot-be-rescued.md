# latch3: a removed machines unsent data cannot be rescued

**Who found it.** The model tester `latch`, on the unchanged programs of `2e17df333`.

**How it showed.** A removed gateway or laptop is told to rescue its unsent data with `export`. No `import` takes that file, and its advice to sync and try again never helps.

**What it takes.** The machine has one record, such as an admission, from an admin who was removed before any member saw it.

**What it breaks.** B16, P82.

**Cause.** A capsule was stored and opened only where its heads were known. The heads of this one name a record that no member will ever take.

**Fix.** That rule keeps an archive from hiding a removal that a producer had seen. It is now in one place, `Roster::can_judge`, and does not apply to a producer that is out. The file's records are still refused, so `import` exits with 3 and `no_roster`, but says that the data is taken. See [the design page](../every-write-opens.md).

**Cost.** Archives and laptops of `2e17df333` still refuse such a capsule.

**What is left.** A removed admin's own files are sealed to its own generation, if it made one that no member saw. They arrive, and then take `recover keys`. That case was reasoned, and not played.

**Tests.** `latch3` in `testing/known/settled`, and `a_removed_gateways_data_is_rescued_without_the_records_that_no_member_would_take`.
