# W43: a batch that is found again never reaches the catalog

**How it showed.** In seed 7310 of the recorded check, a laptop had read errors and then lost its index. Once the mesh had healed, its `status` knew 1,341 objects, `ls` listed 1,339, and `get -r` exited 0.

**Cause.** The catalog follows the store by a cursor, which is a place in the segments. A rebuild of the index can list a batch at a place that the cursor has passed, and the catalog is never given it.
The script shows this, on `313f794` too. That it is also what happened in seed 7310 is likely, and has not been shown.

**Still open.** No fix has been tried. A cursor should stop being current whenever a rebuild or a scrub lists a batch behind it. The pins' walks use the same cursor.

**Test.** `testing/known/bugs/W43_batch_that_is_found_again_never_reaches_the_catalog.py` is expected to fail.
