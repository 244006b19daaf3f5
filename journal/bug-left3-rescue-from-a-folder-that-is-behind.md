# left3: a rescue from a folder that is behind exits 0

**Who found it.** A model that compared the known issues with what each fix had left. It is the rest of [K21](bug-K21-rescue-from-an-old-or-damaged-folder.md).

**How it showed.** `recover read` wrote the older version, and exited 0.

**Cause.** The folder is byte for byte that of an archive in a mesh to which nothing more was written.

**Not fixed.** No reader can tell from one such folder. The only safe answer is to exit 3 unless the folders given are a quorum, which would fail every rescue from one sound archive (P46).

**Test.** Its script in `testing/known/bugs`, which is expected to fail.
