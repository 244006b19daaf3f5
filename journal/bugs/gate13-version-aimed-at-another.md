# gate13: a small version overtook a bulky file, and hid the one before that

**How it showed.** A model that tested the watcher found it. A picture was replicated and deleted. The next was bulky and waited. A third overwrote that one, arrived first, and hid the first.

**Cause.** A label said "I overwrote the last file of this name", and not which.

**Fix.** By [the rule of leaving](../leaving-a-listing.md), it names the first file of its lineage, and hides only files of that.

**Test.** `no_row_that_has_arrived_is_hidden_in_any_order_of_arrival`.

Its script passes, but the form `--copytruncate` no longer sets up: the copy does not arrive within its budget. Why was not traced, so that form shows nothing either way.
