# A test of chatter depended on when its count began

**Found by** a full run of the tests, once changes to the check at a start had shifted the first seconds of a mesh.

**How it showed.** Sixteen archives sent 296 have-lists for ten writes, where the test allowed 286.

**Cause.** The test allowed each archive one round in those 90 s. But an archive pays for a round afterwards, and by its bytes. Several had sent a short round just after the count began, and had paid for it in time for a second. The code of the allowance had not changed.

**Fix.** The test counts thirty writes, against three times the same bound.
