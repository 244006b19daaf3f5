# disk4: saves were confirmed after a failed fsync

**Found by** a model that tested failing disks.

**How it showed.** `put` exited 0 while `disk_failed` stood, if its priority was another.

**Cause.** Each outbox had a flag of its own. A failed fsync of a large body, or of the store, set none.

**Fix.** They share one, and all of those set it. So a gateway whose store has failed now saves nothing until it is restarted.

**Test.** `a_failed_fsync_stops_the_saves_of_every_priority`.
