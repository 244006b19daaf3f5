# W43: a batch that is found again never reaches the catalog

**How it showed.** In seed 7310 of the recorded check, a laptop had read errors and then lost its index. Once the mesh had healed, its `status` knew 1,341 objects, `ls` listed 1,339, and `get -r` exited 0.

**Cause.** The catalog follows the store by a cursor, which is a place in the segments. A rebuild of the index can list a batch at a place that the cursor has passed, and the catalog is never given it.
The script shows this, on `313f794` too. That it is also what happened in seed 7310 is likely, and has not been shown.

**Fix.** A cursor also names an *epoch* (`store/arrivals.rs`), and one of another epoch starts over. That is in the store, so it holds for the
catalog, the pins and the rewrap alike. The epoch ends with a new index, when a scrub lists a batch, and when a start has more to read than
the newest segment's tail. When a batch is passed over, the epoch gets a further name, so that a crash which brings an older index back ends
it too. The catalog is not thrown away: it is given everything again, and ignores what it has. A cursor of an earlier build has no epoch, so
a catalog that already lacks something is mended at the upgrade. A batch that a rebuild has yet to find is no longer taken for missing.

**Test.** Without the fix, `a_batch_that_is_listed_again_behind_a_cursor_arrives` failed "after a scrub", `a_cursor_of_an_earlier_release_starts_over`
failed, and `a_batch_that_a_rebuild_finds_again_is_listed_and_pinned` listed one name of two. `arrivals_come_in_order_across_restarts` now keeps
its index in a file, since with one in memory each start was a rebuild.

**Cost.** A laptop reads all its batches and fetches their seals once more at the upgrade, and after each rebuild of its index. With no link,
`pins_behind` may stand from such a rebuild until the next sync. The index has a new kind of row, and a cursor a new field.

**Attacked.** A laptop made its catalog anew while `segments` was out of reach, and then started once with no `index.db` in reach. Afterwards `ls` listed everything.
