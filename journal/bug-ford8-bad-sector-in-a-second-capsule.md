# ford8: `verify` passes a bad sector in a capsule's second copy

**Who found it.** A model that attacked the newest fixes.

**How it showed.** It exited with 0, and one more flipped bit lost twelve files.

**Cause.** That sector also has the end of the spacer. `lone_copy` takes a log with no intact spacer for one of an earlier version, which has objects where the second copy would be.

**Not fixed, and not tried.** The spacer's header alone, or the offset of the capsule's first object, would show the layout. The spacer should be written again too.

**Test.** Its script in `testing/known/bugs`, which is expected to fail.
