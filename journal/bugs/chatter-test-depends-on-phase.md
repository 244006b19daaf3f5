# A test of chatter depended on when its count began

**Found by** a full run of the tests, once changes to the check at a start had shifted the first seconds of a mesh.

**How it showed.** Sixteen archives sent 296 have-lists for ten writes, where the test allowed 286.

**Cause.** The test allowed each archive one round in those 90 s. But an archive pays for a round afterwards, and by its bytes. Several had sent a short round just after the count began, and had paid for it in time for a second. The code of the allowance had not changed.

**Fix.** The test counts thirty writes, against three times the same bound.

**That let a burst pass,** as a model that read the changed tests pointed out. The old bound cannot come back, since it is not what the allowance promises. So the test now also bounds each archive by itself:
one round at most for one write, and two in any ten writes. The old test would have let one archive send all 286. Ten writes may still take more than 286 in all, if the other twenty take less.
