# left10: `put --tar` gives two new files one name

Status: replaced by [its fix](../unchanged-files.md)

**Who found it.** A model that compared the known issues with what each fix had left. It is the rest of [gate7](gate7-tar-names-twice.md).

**How it showed.** `tar` was given two files called `level.csv`, and a logger added to the second meanwhile. `put` exited 0, and one file was listed.

**Cause.** A repeat is refused only if the stream has a folder's entry, or the file is older than the stream.

**Not fixed.** Such a stream is just like that of a program which feeds `put` the versions of one name.

**Test.** Its script in `testing/known/bugs`, which is expected to fail.
