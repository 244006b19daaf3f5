# keys8: `remove ADMIN --keep GUEST` signed an invitation that its plan said would end

**How it showed.** A model that tested membership, keys and orders found it. The thief's guest went on reading everything.

**Cause.** Sparing a guest also renewed its only invitation.

**Fix.** Neither a removal nor a restatement does that without `--keep-deeds`. `keep GUEST` and `readmit GUEST` still do, since to restore the guest is what they are for.

**Cost.** None.

**Test.** `sparing_a_thiefs_guest_does_not_renew_the_thiefs_invitation`.
