# ford8: `verify` passes a bad sector in a capsule's second copy

**Who found it.** A model that attacked the newest fixes.

**How it showed.** It exited with 0, and one more flipped bit lost twelve files.

**Cause.** That sector also has the end of the spacer. `lone_copy` takes a log with no intact spacer for one of an earlier version, which has objects where the second copy would be.

**Fix.** Either of two signs shows the layout: the spacer's header, or, if that is damaged, a first object that begins exactly where a second copy would end. The sector in which the second copy begins never has that header.

**The rest.** The second copy was still passed over if it, the spacer's header and the first object were all damaged. The scrub now mends the log from its parity first.
If then no intact object lies where the spacer and the copy would be, the layout no longer matters: what is there has rotted for good in either, so the copy is written. It is not if that stretch cannot be read, since that may pass.
The spacer is not written again, since it shares a sector with each copy, and one torn write could take both.

**Test.** Its script in `testing/known/settled`, `a_rotten_second_copy_is_mended_beside_a_rotten_spacer` and `a_rotten_second_copy_is_mended_between_a_rotten_spacer_and_a_rotten_object`.
