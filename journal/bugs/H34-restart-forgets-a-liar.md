# H34: a restart forgot that an archive had failed its audits, and one refused message held up all later ones

**How it showed.** `audit_failed` ended at a restart of the archive that had raised it, and the liar counted again.

**Cause.** The verdict was only in memory.

**Fix.** An archive keeps it in `data/files/discounted`, and lifts it only after 32 passes, as before. A laptop keeps it too, and with it the passes so far, since its commands are short. A discounted archive is
audited at its first heartbeat, so those add up. It passes nothing while it is not heard: an audit that could not be put, for want of a connection, used to count as passed.

**Test.** `an_archives_verdict_on_a_liar_outlasts_its_restart_and_ends_with_audits_that_pass` failed without the fix.
`a_laptops_verdict_outlasts_restarts_and_absence_and_is_lifted_by_many_short_commands` fails if only archives save.

**Cost.** Two new files, that one and `data/files/passes`. A discounted archive that goes dark stays under `audit_failed` until it is back and passes, or is removed.

**A refused message.** One that the target always refused held up all later ones. After a refusal that may be of that one message (a 4xx other than 429, or a command that fails), the next is now tried.
The refused one is kept, and `notify_failed` stands, so it may arrive out of order. The test is `a_message_that_is_always_refused_holds_up_no_other`, in which without the fix the next message never comes.

**Rot that is met after a crash** passed for a torn write, and raised no `damaged`. An archive now notes what it has held (see W29), so it can tell
the two apart. The zeroed sectors of `an_archive_knows_what_it_signed_for_whatever_it_has_lost_with_that` test that.

**Attacked.** A command that fails because its link is down looks like one that refuses a message. When it recovered in the middle of a round, an alert's return overtook its end, so the last word was "No longer so". That is H44.

**`cloned` and `fork_refused`** were only in memory too. The first is now in `data/files/eras`, with the time at which `data` was made, so that a copy of the files does not bring it back. An image of the whole card does, until `write-off`.
The second is in `data/files/forks-refused`, until that producer's next batch is taken. `an_image_does_not_bring_back_the_alert_about_a_clone_that_has_gone` and `a_gateway_that_forks_its_log_until_it_is_refused_is_noticed_and_can_be_cured` now restart the node, and both failed.

**A gateway's alert that outlasted its cure.** An archive welcomed the visit that told of the cure, and passed it on a moment later. If it lost power between the two, the alert stood for an hour. It now passes the news on first.
`the_end_of_a_gateways_alert_outlives_the_archive_that_was_told_of_it` failed without that.

**Attacked again,** by reading only. The handbook's cure for `cloned` still ended with a restart, which no longer ends the alert. It now says `write-off`, as the alert itself does.

A laptop was also killed after its verdict, on real processes. It then ran forty short commands with the liar away, and forty with it back and still lying. `audit_failed` still stood.
