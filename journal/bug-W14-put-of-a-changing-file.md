# W14: `put` saves a splice of a file that changes under it

**How it showed.** The start of one content and the end of another became the latest version, with exit 0.

**Cause.** Nothing looked at the file again.

**Fix.** `put` hashes what it reads of a file, or of standard input that is one. If the file's length or times have changed by its end, or are too recent to show a change, it is read again and compared.
If it differs, the object is never ended, so it is not saved. A file that has only grown is saved as far as it was read.

**Test.** `a_file_that_is_rewritten_as_it_is_put_is_not_saved_and_one_that_grows_is`, which without the fix sees exit 0.

**Cost.** One more hash of each file, and a second reading of one that was written in the last three seconds.

**Still open.** A store through a memory map to a page that is already dirty changes no time, and is not noticed.
