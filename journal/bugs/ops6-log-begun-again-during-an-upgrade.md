# ops6: a log that was begun again during an upgrade lost or repeated rows

**How it showed.** A model that tested the operator's tools found it. While the gateway was stopped for its upgrade, the logger emptied a short log, and its rows left the listing. From `294150e` a renamed log was listed twice, and from `090a275` a compressed one.

**Cause.** An earlier build's cursor has no landmarks, so a short log passed for state, and no compressed file was compared with it. The cursors of `294150e` are not read at all, and its labels lack the time by which a moved file is found.

**Fix.** A cursor with no landmarks makes the gateway say that it does not know, and is compared with a compressed file byte for byte. A file with old labels is compared with those that were found before its successor.

**Cost.** A file of state that changes during the upgrade leaves one copy aside.

**Test.** `a_log_that_is_rotated_during_an_upgrade_that_keeps_no_cursors_is_listed_once`, and `files_that_the_last_build_to_join_them_had_begun_go_on_with_no_row_lost_or_doubled`.
