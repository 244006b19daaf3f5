# well4: retracted part is saved again

**Who found it.** A model that attacked the fix of left26.

**How it showed.** A log that read well without its retracted part exited with 3 once that part had rotted.

**Cause.** `Tracker::save_again_among` saves the file whole for any lost stretch, even one that is retracted. Readers take the retracted rows in the copy for a conflict.

**Fix.** A retraction names an id, and no producer or position, and a gateway need no longer have its lost batch. So it cannot tell whether the lost part is retracted.
It now saves nothing again unasked while the roster has any retraction, and waits for a `write-off` as it did before.

**Cost.** That takes much of [left26](left26-lost-log-is-not-saved-again.md)'s fix back, since an admin's write-off is a retraction too. An archive still has a rotted batch's ids, and could leave retracted ones out of what it calls gone. That was not tried.

**Test.** Its script in `testing/known/settled`.
