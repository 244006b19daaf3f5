# loss12: a large file starved, and `sync` hung, while others kept coming

**Who found it.** A model that attacked the first fixes.

**How it showed.** `survey.raw` never had its turn behind new files named `audio`.

**Cause.** Turns went by name, and any file that awaited one began the wait of a `sync` again.

**Fix.** The file that has waited longest goes first. A `sync` waits only for those that were there when it had seen the folder.

**Test.** Its script in `testing/known/settled`, which failed before.
