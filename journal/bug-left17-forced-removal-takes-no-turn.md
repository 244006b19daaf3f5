# left17: a plain removal counts on an archive that is being forced out

**Who found it.** A model that compared the known issues with what each fix had left. It is the rest of [tide11](bug-tide11-two-admins-retire-archives.md).

**How it showed.** Both removals exited 0, and a confirmed file was left on two archives.

**Cause.** `--force` gave no notice, and never waited.

**Fix, in part.** A forced removal with `--not-stolen` takes its turn, and goes ahead if too few archives answer.

**Not fixed.** One that may be of a thief, or that has no link, takes no turn.

**Test.** Its script in `testing/known/bugs`, which is expected to fail. With `--not-stolen` it plays the part that is fixed.
