# W134: after a restatement, the loser of a station took its name

**How it showed.** A tester played random histories of honest admins. Two had each replaced one gateway, one of them under its old name. The roster was restated, and `keep` gave the station to the other.
Reads of that station then gave the loser's files, and its history was "not found", with no alert.

**Cause.** The loser went to a station of its own, and still asked for the old name. A restatement weakens the claim of the removed gateway that had it, so the loser's prevailed.

**Fix.** A settlement also names the winner's predecessors that have a loser's name (`Stations::settlement_for`). No format changes.

**Test.** `a_loser_that_asked_for_the_stations_name_does_not_get_it_by_a_restatement` failed without the fix.

**Cost.** One more id in such a settlement.
