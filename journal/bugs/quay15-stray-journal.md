# quay15: a stray journal keeps other databases from being saved

**Who found it.** A model that tested the newest fixes.

**How it showed.** Daily databases of one size were not saved beside an old `-journal` file. The alert advised putting that beside them, which would spoil them.

**Cause.** A journal names no database, so `has_a_stray_journal_for` compares only lengths.

**Fix.** **Only the advice is mended.** To save each database that was born after the journal's last write would pass the script. But a torn one that is copied with `cp` is born later too, and would then be saved torn, in silence. A journal's pages cannot tell either, since they are just the ones that its database has overwritten.

**Test.** Its script in `testing/known/bugs`.

## Mended

A journal's pages can tell after all. Its last record is of a page that the writer still had in memory, so its own database, or a copy of that, has the page unchanged. A database that was made after the journal, and lacks that page, is saved.
