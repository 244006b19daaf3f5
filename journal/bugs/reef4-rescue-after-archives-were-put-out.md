# reef4: a rescue was silent about archives that were put out

**Found by** a model that tested the newest fixes.

**How it showed.** Three archives died with a confirmed write. `get` exited with 3, and `recover read` wrote the version before in silence.

**Cause.** The rescue never asked the roster for its possible losses.

**Fix.** Both ask `Doubt::of_possible_losses`. The rescue exits with 3 where `get` would, and so does the Python reader, which now reads the notes.

**Test.** Its script in `testing/known/settled`.

**Cost.** It does so even if it is given the folders of those archives too, until an admin has run `write-off`.
