# W30: a kill during a save makes a name warn for good

**How it showed.** After one kill between a save's two fsyncs, every read of that name said that another disk had saved it too.

**Cause.** The next start completed the trail from the last object, but only in memory. If it sent that object and saved nothing, the trail forgot that life.

**Fix.** The completed trail is written down at once. It is durable before any log is deleted, since it shares the cursor's file.

**Test.** `a_trail_that_a_start_has_completed_outlasts_the_log_that_it_came_from` finds the life missing without the fix.

**Cost.** None.

**Attacked.** Three saves were killed in that way, with starts that were killed too between them. No read warned.
