# share2: `recover read` writes an old version and exits 0

**How it showed.** A model that tested shares found it. A restored card saved a name again on new keepers, and its gateway was later removed. A rescue from the old keepers' folders wrote the old version with no warning, though before the removal it had exited 3.

**Cause.** For a machine that is out, the rescue dropped the announcements and went by the roster's trusted tips. It compared those by position, and the other side of the fork had the same positions.

**Fix.** One list says what must be in the folders: members' announced runs, and the trusted tips of machines that are out. Each is sought by its id. With `--suspect`, the announcements of machines that are out count too.

**Test.** The script in `testing/known/settled`.
