# H92: an alert of a stall came back with every save

**How it showed.** A tester who attacked the fix of [H91](H91-restart-ended-a-stall.md) stopped a gateway under `not_replicating`, and then got its data home by courier, and by `sync`. The alert was back after each `put`, and its exports raised it on the archives.

**Cause.** That fix. Only a running node cleared its note of the stall, and a courier's receipts did not count as progress.

**Fix.** The note has the position of the outbox's cursor, and counts only while that has not moved.

**Test.** `a_stall_ends_once_a_courier_has_had_something_replicated` failed without the fix.

**Cost.** None.

**Attacked.** On real processes the alert outlasted a kill, a `put`, an export and a failed `sync`, and stayed away after a good `sync` and another `put`. A note that a build between H91's fix and this one had left is ignored. No release had that form.
