# ford8: `verify` passes a bad sector in a capsule's second copy

**Who found it.** A model that attacked the newest fixes.

**How it showed.** It exited with 0, and one more flipped bit lost twelve files.

**Cause.** That sector also has the end of the spacer. `lone_copy` takes a log with no intact spacer for one of an earlier version, which has objects where the second copy would be.

**Fix.** Either of two signs shows the layout: the spacer's header, or, if that is damaged, a first object that begins exactly where a second copy would end. The sector in which the second copy begins never has that header.

**Left as it is.** The spacer is not written again, since it shares a sector with each copy, and one torn write could take both. So the second copy is still passed over if it, the spacer's header and the first object are all damaged at once.

**Test.** Its script in `testing/known/settled`, and `a_rotten_second_copy_is_mended_beside_a_rotten_spacer`.
