# judge2: `get -r` says that a file has failed, and exits 0

**Who found it.** A model that wrote a checker of its own noted it. The second recording met it in seed 7037, once every warning needed a cause.

**How it showed.** A log was rotated during the read, which printed `failed:` for the old name.

**Cause.** `Pass::receive` prints each failure at once. The next pass fetches the file under its new name, and only the last pass decides the exit code.

**Fix.** The failure of a name that has no file any more is told only if no other pass comes, or the next has it too. The second judge no longer passes over it.

**Test.** Its script in `testing/known/settled`.
