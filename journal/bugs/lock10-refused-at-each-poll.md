# lock10: Python refused a log at each poll after a merge

**Found by** a model that attacked the readers' newest fixes. It was a regression of the fix of quay11.

**How it showed.** A program that polled one log got `NotWhole` whenever that had grown.

**Cause.** The merged file stayed among those that had been opened.

**Fix.** It is dropped when the error is raised.

**Test.** Its script in `testing/known/settled`.

**Cost.** None.
