# K53: a stranger crowds out an S3 client at its own address

**Who found it.** It was a stated limit. A model reproduced it on real processes.

**How it showed.** Beside 2,000 idle connections that kept coming, none of three signed requests was answered within five seconds.

**Cause.** [Addresses take turns](A12-floods.md), and nothing tells two programs at one address apart until a request is read.

**Fix.** Waiting connections are peeked at. Those whose whole head has come go first, and the longest silent is the one that is turned away. While others wait, a connection that has shown no signature is closed with its refusal.

**Cost.** Up to 1,024 peeks ten times a second, while any wait. A head of over 8 KiB waits as if it had not come.

**Test.** Its script in `testing/known/settled`. Beside a stranger who says nothing, half a head, a head with no body, or an unsigned request, 0, 0, 3 and 0 of three requests were answered before, and all after.

**What is left.** The case of an archive's port is not fixed, and has no script. It is now `crowd2`.
