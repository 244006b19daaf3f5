# K66: a thief ends an honest admin's decisions

**Who found it.** A model that listed the recorded limits of `3246982c`, by reading. Another then played it on real processes.

**How it showed.** A retraction ends when a thief removes its honest author.

**Cause.** An admin's decisions end with its removal, and `--keep-deeds` keeps only those of the admin who is being removed.

**Not fixed.** If the remover was honest and its target the thief, the same records must not bring that retraction back. The read is refused until an admin decides, so nothing wrong is given. It needs a way to keep deeds one by one. No fix was built.

**Test.** `K66` in `testing/known/bugs`, which is expected to fail.
