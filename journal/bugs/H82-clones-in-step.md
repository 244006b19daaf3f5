# H82: clones that saved in step raised no alert

**How it showed.** A tester of clones had two running copies of a gateway save and sync in turn, ten times each, on steady links. Reads warned of the conflict, but neither raised `cloned`.

**Cause.** A copy begins a new era when it is shown a batch beyond its own last. On an open connection each published before it visited, so the other's was only ever level with it, or behind.

**Fix.** Another disk's batch that is level with this disk's last begins a new era too (`publisher/lineage.rs`). From there they take turns as any clones do.

**Test.** `running_clones_that_save_in_step_on_steady_links_raise_an_alert` timed out without the fix.

**Cost.** None.

**Attacked.** The script found all well. Twelve gateways each took 26 random steps of saves, syncs, starts, kills, and images that were made and put back. None raised `cloned`, and each one's last version was read with no warning.
