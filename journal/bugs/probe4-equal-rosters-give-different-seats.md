# probe4: equal rosters give different seats

**Who found it.** The model tester `probe`, on the unchanged programs of `2e17df333`.

**How it showed.** Machines with one roster digest disagree on who has a seat.

**What it takes.** Two admins retire one archive, and one has its will.

**What it breaks.** B5, B17, P86.

**Cause.** A will was judged as it arrived: the first stood, and none counted once the archive's removal was there. Seniority among more than 31 archives, and the choice among concurrent restatements, went by arrival too.

**Fix.** A will counts if every removal of its archive had seen it. Of several such, one counts only if the others came after it. Seniority and restatements go by rank. See [the design page](../every-write-opens.md).

**Cost.** If two admins retire one archive at once, and only one has its will, the seat is lost on every machine. A stolen admin can do the same on purpose. That only slows starts, and it could already remove the heir.

**Tests.** `probe4` in `testing/known/settled`, and `crates/roster/tests/roster/turnover.rs`, which delivers 49 pairs of concurrent deeds in every order. It failed before the change.
