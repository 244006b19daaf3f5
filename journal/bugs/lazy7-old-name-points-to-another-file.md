# lazy7: with a librarian, an old name pointed to another file

**Found by** a model that tested lazy laptops.

**How it showed.** A read of a moved file's old name gave a name that a later file had taken.

**Cause.** The excerpt had the file's own parts, and not the later files of its new name.

**Fix.** The name that a file has moved to is among the grounds of the answer.

**Test.** Its script in `testing/known/settled`.

**Cost.** Such a read may fetch a few more sheets.
