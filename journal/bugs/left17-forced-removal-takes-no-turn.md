# left17: a plain removal counts on an archive that is being forced out

**Who found it.** A model that compared the known issues with what each fix had left. It is the rest of [tide11](tide11-two-admins-retire-archives.md).

**How it showed.** Both removals exited 0, and a confirmed file was left on two archives.

**Cause.** `--force` gave no notice, and never waited.

**Fix, in part.** A forced removal with `--not-stolen` takes its turn, and goes ahead if too few archives answer.

**Why the rest has no fix.** A forced removal of a thief's archive, or one with no link, must wait for nobody. So take two histories: it is signed a moment before the plain one is, or a moment after.
No message need have arrived, so the plain one's laptop sees the same in both. It must succeed in the second, or no removal ever could. The outcome is then just that of the two in turn, with the forced one last, and `--force` is what gives up the check of three copies.
A notice that the forced one sent without waiting would arrive no sooner than its record does.

**Test.** `left17_forced_retirement_takes_its_turn` in `testing/known/settled` has the part that is fixed.

**How far it reaches today.** A `remove` beside another admin's `remove --force` can leave fewer than three replicas.
