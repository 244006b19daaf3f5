# W106: the parting note on an archive's old host vouched for its old disk

**This bug is open, in part.**

**How it showed.** A tester of the core found it, on real processes. An archive was stopped, copied to a new host, and signed for a write there. That host died, and the old one was started again, with no reboot between. It was whole at once.
With a second archive emptied and the third dark, a read gave the older version, and vouched for it.

**Cause.** The note shows that no start on this host came between, and not that none did anywhere.

**Fix, in part.** A note lapses after five minutes, which is enough for a restart or an upgrade. The handbook says to delete it when an archive is moved.

**Test.** `a_note_lapses`, which a checker saw fail without the lapse. The script in `testing/known` moves the archive and moves it back within those minutes.

**No fix is possible** of that, but to do without notes. The old host has the same disk and memory as if its archive had only been stopped, and the only archives that know better are emptied or dark.
Without notes, every clean restart beside two dark archives would stop S3, as a crash does ([H76](bug-H76-one-restart-beside-two-dark.md)).

**Cost.** A stop of more than five minutes counts as a reboot does.
