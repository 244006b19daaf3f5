# known1: a batch with no keys let a read give the older version

**Found by** a model that replayed the known issues.

**How it showed.** Every archive was restored, and the restarted gateway sent its latest version again without its keys. `get` gave the version before, with exit 0.

**Cause.** No archive claims or announces such a batch, and a certain read took only what was announced or claimed.

**Fix.** An archive that answers a laptop first names the archives that have such batches. The read lists their runs, and exits 3 until `recover keys`. It costs nothing otherwise.

**Test.** `a_version_that_has_come_back_without_its_keys_keeps_a_read_from_giving_the_one_before`.
