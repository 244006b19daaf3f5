# W10: a catalog that was rebuilt in mid-listing ended it in silence

**How it showed.** `ls` met a rotten row of the catalog after its check had passed. On a slow link the rebuild left the batches sealed, and
`ls` printed nothing and exited 0.

**Cause.** The query ran again on the rebuilt catalog, with the doubts from before.

**Fix.** The indexer counts rebuilds. A reader's query that finds one that no check has followed waits for the keys and runs again, or fails
if batches stay sealed.

**Test.** `a_catalog_that_is_rebuilt_in_mid_listing_leaves_no_name_out_in_silence` got no names and exit 0 from the earlier program.

**Cost.** The one read that meets such a rebuild exits 3 if any station's batches stay sealed, even with `--stale` unless it is offline.

**Attacked.** With a running node, a rotten row for the name that was asked for, and a slow link, `get` gave the newer version, and `ls` all
names and both versions.
