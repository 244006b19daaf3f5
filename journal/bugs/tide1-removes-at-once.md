# tide1: removals that ran at once took every copy

**Who found it.** A model that tested removals and shares, on real processes.

**How it showed.** Four plain `remove` commands ran side by side on one laptop, each for one holder of a file. All exited with 0, and the file was gone.

**Cause.** Each counted the other three as staying. Nothing spanned the check and the signing.

**Fix.** Removals of archives [take turns](../removals-take-turns.md), from their last checks to their signing.

**Cost.** Such commands now run one after another.

**Test.** Its script in `testing/known/settled`.
