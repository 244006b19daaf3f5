# T20: a restatement lets back a removed gateway, and plans hide what a thief has ended

**How it showed.** One admin removed a stolen gateway. Another, who had not heard of that, restated the roster without the first. The gateway was a member again, and what its thief saved was read as trusted.
And the plan for removing a stolen admin said nothing of what that had ended by removing other admins: their retractions, their trust in removed gateways, and machines that they had admitted.

**Cause.** A removal that a restatement voids without having seen it *suspended* only analysts. The plan looked only at records that the leaving admins had signed themselves.

**Fix.** It suspends any machine, until an admin keeps or removes it. A suspended machine keeps the history that its removal trusted, which is never more than it would have as a member.
Gateways of the first release are still turned away only while an analyst is suspended. A plan also compares the roster with what it would be without the leaving admins' removals of other admins, and lists the difference.

**Test.** `a_gateway_whose_removal_a_restatement_had_not_seen_stays_out_until_it_is_kept` and `the_plan_names_the_deeds_that_a_thief_ended_by_removing_an_honest_admin`, which both failed on the program without the fix.
`what_a_thief_ends_by_removing_a_former_admin_again_is_accounted_for` has the admin who had removed itself.

**Cost.** A rule of the roster has changed, and with it what one frozen vector gives. No record that was valid is now refused. With a member's help, a thief can put each gateway and archive out once more after a restatement,
until `keep` names it. It cannot do so to one that the restatement brought back, so the end of an outage stays final. For the same reason, the unseen removal of a machine that was kept or brought back before only raises `doubted_removal`.
