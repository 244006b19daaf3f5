# brook9: an odd name hides the versions of renamed names

**Who found it.** A model that tested the clients.

**How it showed.** `ls --versions` had two versions of `status.txt`, and S3 had none.

**Cause.** The request for `all` names in `Bucket::browse`, `s3/list.rs`, drops `with_former_names`. It is what the fix of client12 leaves.

**Fix.** That request is now a copy of the one that was asked.

**Test.** Its script in `testing/known/settled`, which failed before the fix.
