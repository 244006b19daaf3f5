# T02: a gateway forgot a removal with its author

**How it showed.** A gateway that had been shown a removal ahead of 3 MB of junk was given a backdated removal of the remover. It went on publishing, and the stolen
laptop read it. If it had not heard of the remover, it never stopped.

**Cause.** `membership/awaited.rs` kept a removal only while its author was an admin. The roster's own rule is that a removal holds whatever becomes of its author.

**Fix.** A removal is awaited if its author was ever made an admin, and no restatement has left that out (`Roster::may_remove`). An archive shows those of removed admins too,
with the shortest line of appointments that leads to each author (`roster/appointments.rs`). It also shows a removal that comes while a long group is still on its way.

**Test.** `a_gateway_stays_stopped_when_the_thief_removes_the_remover` and `a_gateway_stops_for_a_remover_that_it_has_not_heard_of`, on real engines in the simulator, and two in
`membership/tests.rs`. With the old rules planted (`forget-removed-removers`, `ignore-appointments`), the search for sieges finds a page that opens to the thief.

**Cost.** A thief with an archive's help can now stop gateways with a false removal until a restatement, and no longer only until its own removal. `Removal` has a second field.

**Attacked.** Three ways were found round it, and closed.

- The thief removes the *gateway*, behind junk that only the honest archives have. They showed a gateway that is out no removal, so it went on publishing through the thief's archives,
  on real processes too. It is now shown those in the proof that it is out, and no others (`a_gateway_stops_when_the_thief_has_removed_it_behind_junk`, `a_gateway_that_is_out_is_shown_no_later_removal`).
- Any restatement ended the wait for a newcomer's removal, even one from before its appointment. The gateway now keeps the line of appointments, and waits while a missing record in it has an author who
  may remove (`a_restatement_from_before_a_newcomers_appointment_does_not_end_the_wait_for_its_removal`).
- An admin's sixteen earlier removals took the place of its latest, which was forgotten once those had come. The rest now share the room of the lines, and if that is full the gateway waits for a
  restatement (`an_admins_earlier_removals_do_not_take_the_place_of_its_latest`).

Each of those tests failed before. `a_removal_is_sent_ahead_only_of_a_long_past_or_an_unknown_one` had demanded the first hole, and now expects the removal.
