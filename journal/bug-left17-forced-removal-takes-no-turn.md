# left17: a plain removal counts on an archive that is being forced out

**Who found it.** A model that compared the known issues with what each fix had left. It is the rest of [tide11](bug-tide11-two-admins-retire-archives.md).

**How it showed.** Both removals exited 0, and a confirmed file was left on two archives.

**Cause.** `--force` gives no notice, and never waits.

**Not fixed.** It must work with no link, but it could give its notice when it has one.

**Test.** Its script in `testing/known/bugs`, which is expected to fail.
