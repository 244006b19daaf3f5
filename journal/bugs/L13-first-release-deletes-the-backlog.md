# L13: the first release deletes the backlog once its profile is back

**How it showed.** A gateway was upgraded, saved, and was rolled back with its `identity/`. The first release took the backlog for rot, and deleted it.

**Cause.** Only `profile.json` kept that program out.

**Fix.** A producer's `data/keys/` has an empty folder with the name of a log. The first release fails to open it, before it comes to the outbox. Moving the outbox was the other way, but the old program would then have
begun a second one, which a later upgrade would have to merge.

**Test.** `going_back_with_the_old_profile_loses_nothing` runs the first release itself, and without the fix finds the object gone.

**Cost.** No earlier build opens a producer's `data/` again. On a card that is too full for the folder, the next start makes it.

**Attacked.** With a `data/` that this build had made from nothing, the first release and 313f794 each ran `status`, `verify` and `sync` under the old profile. Each failed, and the object arrived afterwards.
