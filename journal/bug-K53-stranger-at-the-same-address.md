# K53: a stranger crowds out an S3 client at its own address

**Who found it.** It was a stated limit. A model reproduced it on real processes.

**How it showed.** Beside 2,000 idle connections that kept coming, none of three signed requests was answered within five seconds.

**Cause.** [Addresses take turns](bug-A12-floods.md), and nothing tells two programs at one address apart until a request is read.

**Not fixed.** A connection that has sent a request could go first. The case of an archive's port has no script.

**Test.** Its script in `testing/known/bugs`, which is expected to fail.
