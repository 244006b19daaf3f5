# L07: `remove` retired the only holders of replicated objects

**How it showed.** A laptop whose catalog was behind retired three archives while their successors were still filling. And an upload that
landed on the three while `remove` waited for a yes was left on no member.

**Cause.** Only listed batches were counted, on whatever the archives had last said, and only before the prompt.

**Fix.** What the leaving archives claim beyond the laptop's list counts too, and is safe only if three others claim the same tip. The count
follows a fresh heartbeat from each, and is made again at the yes, with the checks for a last admin and for three archives
(`node/admin/copies.rs`). An upload can land just after any count, so archives go two to a record, with a count between records. Three that
do not answer are not removed without `--force`. A laptop that reaches nobody counts archives that were
removed earlier among the three.

**Test.** Each failed without the fix: `objects_that_are_claimed_and_not_yet_listed_rest_on_their_claimants` (nothing was at risk),
`archives_that_took_the_only_copies_meanwhile_are_not_removed`, `a_removal_is_refused_if_another_has_meanwhile_left_too_few_archives` and
`a_laptop_that_cannot_count_retires_no_archive_without_force` (the removals went ahead), and
`no_record_retires_three_archives_at_once`.

**Cost.** Removing an archive waits for its heartbeat twice, for at most `--sync-timeout` each time. Removing more than two mints a
generation for each pair, and can stop after a pair, which it then says. Offline it takes `--force` ([L28](L28-offline-remove-of-the-last-holder.md)).

**Attacked.** Four of seven archives were removed while a gateway wrote, and the command was killed after the first pair. Run again, it
finished, and with those four off every replicated file was read.
