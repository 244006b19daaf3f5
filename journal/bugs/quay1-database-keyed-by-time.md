# quay1: a database that is keyed by time hid the day before

Status: replaced by [the four rules](../four-rules.md)

**Who found it.** A model that tested the newest fixes.

**How it showed.** With `tips(time integer primary key, mm)`, one day of three was listed, in silence.

**Cause.** SQLite keeps such a key only as the `rowid`, which was left out of each row's hash since a `VACUUM` may change it. So all tips looked alike.

**Fix.** The `rowid` is hashed if the table may have such a key: its SQL says `primary`, and it has no automatic index or says `unique` too. A wrong yes only makes equal rows differ. The key is not offered as a column of its own, as the finder proposed. Ids that begin again each day would then have passed for readings that go on. A laptop's stored verdicts are asked afresh.

**Test.** Its script in `testing/known/settled`.

**Cost.** A database with such a key may be listed once more, if an earlier build of this release hashed its rows.
