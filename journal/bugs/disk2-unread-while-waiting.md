# disk2: one failed read of a waiting file stopped its station's reads

**How it showed.** A model that tested disks had `verify` meet one read error in a file that was held back. The gateway signed an account of it, and reads of the station exited with 3 until a courier came.

**Cause.** Only the sending of a log read it again.

**Fix.** `publisher/rereads.rs` tries what is unread in any log that is not being sent. Each pause is as long as the trouble has lasted, up to an hour, and a `sync` ends it. A large body counts as read only once all of it is, so a lasting error does not make the account come and go.

**Test.** Its script, with and without `--budget`.
