# weir3: a database of latest values was listed at each commit

**Who found it.** A model that attacked the fix.

**How it showed.** Five commits gave five files.

**Cause.** The fix of rows10 took its column of times for a key, and so its rows for gone.

**Fix.** A short table that keeps all the values of some column is one of state. If the database has a write-ahead log and is closed, nothing tells that from a day's copy, so its name warns. **That is still open,** since the warning is false for this logger.

**Test.** Its script in `testing/known/bugs`, which passes with `--journal`.

## Why the warning stays

Take two loggers. One updates four sensors' rows in place. The other makes each day's database afresh, with a row for each of four times of day, and copies it over the last. With a write-ahead log SQLite counts no commits, and closing deletes the log. So a look finds one inode, the same schema and keys, and other values. To end the warning for the first is to hide the second's days in silence.

| Sign | Why it is no proof |
|---|---|
| `replace into` gives higher `rowid`s | An `update` does not, and a daily export with running ids does. It would pass the script, and hide that export. |
| The folder's time moves as the `-wal` comes and goes | So it does for any other file. |
| The kernel's notifications | They would show the `-wal`, but only on a local disk while the node runs. They were not built. |

Earlier values do leave the listing, as a status file's do, and that warns too. `watch-overwritten` or one `settle` ends it.

## Today

**Still open.** By [the rule for tables](../tables-that-stay.md), it is one file if it is updated within five hours. The listing warns, since earlier values do leave it.
