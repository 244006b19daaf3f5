# quay1: a database that is keyed by time hid the day before

**Who found it.** A model that tested the newest fixes.

**How it showed.** With `tips(time integer primary key, mm)`, one day of three was listed, in silence.

**Cause.** SQLite keeps such a key only as the `rowid`, which was left out of each row's hash since a `VACUUM` may change it. So all tips looked alike.

**Fix.** The `rowid` is hashed if the table may have such a key: its SQL says `primary`, and it has no automatic index or says `unique` too. A wrong yes only makes equal rows differ. The key is not offered as a column of its own, as the finder proposed. Ids that begin again each day would then have passed for readings that go on. A laptop's stored verdicts are asked afresh.

**Test.** Its script in `testing/known/settled`.

**Cost.** A database with such a key may be listed once more, if an earlier build of this release hashed its rows.

## Today

**It came back.** [The four rules](../four-rules.md) folded every file that never grew, and this script was changed to declare the name a log. A model that read the known issues against the tests' history found that.

**Fix.** By [the rule for tables](../tables-that-stay.md), which also has the cost. The key is part of each row's hash, so the next day lacks all the rows that are sampled.

**Test.** Its script in `testing/known/settled` demands every day again, with no declaration, and fails on `2e17df333`. `a_commit_folds_its_snapshot_unless_most_rows_of_a_table_of_readings_have_gone` tests the rule.
