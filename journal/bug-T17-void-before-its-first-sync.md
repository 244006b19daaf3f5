# T17: a gateway whose admitter was removed before it had synced never heard of that

**How it showed.** A laptop admitted a gateway in the field, and was lost and removed. The archives took the gateway for a stranger, and sent it nothing.

**Cause.** Nobody who is a member stands behind that admission, so it is not taken, and a stranger is shown no records.

**Fix.** A stranger that shows its own admission, in a line of signatures from an admin who is out, is sent the proof of that (`Roster::lapsed_sponsor`). It then knows that it is void, and says so.
It learns nothing that the removed laptop is not told.

**Test.** `a_gateway_whose_admitter_was_removed_before_it_had_synced_is_shown_that_and_no_other_stranger_is`.

**Cost.** None.

**Still open.** The admins are not told. To take that admission would let a removed laptop add records for ever.
