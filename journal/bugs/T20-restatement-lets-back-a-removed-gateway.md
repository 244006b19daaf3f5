# T20: a restatement lets back a removed gateway, and plans hide what a thief has ended

**How it showed.** One admin removed a stolen gateway. Another, who had not heard of that, restated the roster without the first. The gateway was a member again, and what its thief saved was read as trusted.
And the plan for removing a stolen admin said nothing of what that had ended by removing other admins: their retractions, their trust in removed gateways, and machines that they had admitted.

**Cause.** A removal that a restatement voids without having seen it *suspended* only analysts, and only those that had never been kept or brought back. The plan looked only at records that the leaving admins had signed themselves.

**Fix.** It suspends any machine, until an admin keeps or removes it, unless that machine has been kept or brought back since the removal's past. A suspended machine keeps the history that its removal trusted, which is never more than it would have as a member.
Gateways of the first release are still turned away only while an analyst is suspended. A plan also compares the roster with what it would be without the leaving admins' removals of other admins, and lists the difference.

**Test.** `a_gateway_whose_removal_a_restatement_had_not_seen_stays_out_until_it_is_kept` and `the_plan_names_the_deeds_that_a_thief_ended_by_removing_an_honest_admin`, which both failed on the program without the fix.
`what_a_thief_ends_by_removing_a_former_admin_again_is_accounted_for` has the admin who had removed itself, and `nor_is_it_for_a_machine_that_an_earlier_restatement_had_brought_back` a second restatement.

**Cost.** A restatement has a new trailing field, which turns the new rule on. Those that were signed before mean what they did, since a record's validity rests on it. An earlier build ignores the field. With a member's help, a thief can put each gateway and archive out once more after a restatement,
until `keep --doubted` ends that for all. It cannot do so to one that the restatement brought back, so the end of an outage stays final. For the same reason, the unseen removal of a machine that this restatement brought back only raises `doubted_removal`.

**A wrong turn.** At first any number of archives could be suspended. The simulator's sieges then failed: a thief had removed them all in one gateway's eyes, and the outage outlasted the restatement.
That roster is just the one that an honest `remove --force` of those archives would leave, and P91 asks both that the outage ends and that they stay out. So archives are suspended only
if three that the restatement lists are beyond doubt. Otherwise they stay, and `doubted_removal` names them (`archives_are_suspended_only_while_three_are_beyond_doubt`).

**Attacked.** On real processes, a thief removed every machine, or the gateways, or one or two archives, and the admin restated without having seen that. Gateways of this build, of 313f794
and of the first release were restarted before and after `keep --doubted`, so as not to wait for their next dial. Each time all rosters came to one digest, and all that was saved meanwhile
was read, in one case only after `recover keys`. A suspended gateway of an earlier build takes itself for a member, and does not say `removed`, but no archive takes its uploads until it is kept.
