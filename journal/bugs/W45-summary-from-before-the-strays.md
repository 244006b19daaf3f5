# W45: `sync` gave the mesh's count from before its own objects had landed

**How it showed.** A gateway set an object aside, and sent it in the same `sync`. That ended with "2 held here", and "the mesh had 1 object".

**Cause.** A `sync` wants a summary from after the cursor last moved. What is set aside lands behind the cursor.

**Fix.** Its landing counts as a move.

**Test.** `a_sync_wants_a_summary_from_after_its_strays_have_landed` is content with the earlier visit without the fix.

**Cost.** One more visit in such a `sync`.
