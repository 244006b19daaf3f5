# T17: a gateway whose admitter was removed before it had synced never heard of that

**How it showed.** A laptop admitted a gateway in the field, and was lost and removed. The archives took the gateway for a stranger, and sent it nothing.

**Cause.** Nobody who is a member stands behind that admission, so it is not taken, and a stranger is shown no records.

**Fix.** A stranger that shows its own admission, in a line of signatures from an admin who is out, is sent the proof of that (`Roster::lapsed_sponsor`). It then knows that it is void, and says so.
It learns nothing that the removed laptop is not told.

The admission itself cannot be taken, or a removed laptop could add records for ever. So the archive only remembers the caller's name and id (`peers/callers.rs`), for 25 hours and for 64 at most, and tells the laptops.
Both raise `unknown_members`. Once an admin has admitted its request again, what the gateway saved is replicated and can be read.

**Test.** `a_gateway_whose_admitter_was_removed_before_it_had_synced_is_shown_that_and_no_other_stranger_is`, and `admins_are_told_of_a_gateway_whose_admitter_was_removed_before_either_had_synced`,
which waited in vain for the alert without the fix.

**Cost.** A new message, `Callers`, which goes only to laptops that know it. A removed admin can raise the alert with keys of its own, and with more than 64 can push an honest name out until its next call.

**Attacked.** By reading: a laptop took any archive's list on trust, and its alert did not say whose it was. So one hostile archive could keep `unknown_members` standing, and no admin could tell which to remove.
The alert now names an archive for each caller (`a_laptop_says_on_whose_word_it_names_a_caller`).
