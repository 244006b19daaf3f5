# T02: a gateway forgot a removal with its author

**How it showed.** A gateway that had been shown a removal ahead of 3 MB of junk was given a backdated removal of the remover. It went on publishing, and the stolen
laptop read it. If it had not heard of the remover, it never stopped.

**Cause.** `membership/awaited.rs` kept a removal only while its author was an admin. The roster's own rule is that a removal holds whatever becomes of its author.

**Fix.** A removal is awaited if its author was ever made an admin, and no restatement has left that out (`Roster::may_remove`). An archive shows those of removed admins too,
with the shortest line of appointments that leads to each author (`roster/appointments.rs`). It also shows a removal that comes while a long group is still on its way.

**Test.** `a_gateway_stays_stopped_when_the_thief_removes_the_remover` and `a_gateway_stops_for_a_remover_that_it_has_not_heard_of`, on real engines in the simulator, and two in
`membership/tests.rs`. With the old rules planted (`forget-removed-removers`, `ignore-appointments`), the search for sieges finds a page that opens to the thief.

**Cost.** A thief with an archive's help can now stop gateways with a false removal until a restatement, and no longer only until its own removal. `Removal` has a second field.
