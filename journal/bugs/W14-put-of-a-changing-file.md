# W14: `put` saves a splice of a file that changes under it

**How it showed.** The start of one content and the end of another became the latest version, with exit 0.

**Cause.** Nothing looked at the file again.

**Fix.** `put` hashes what it reads of a file, or of standard input that is one. At its end the file is read again and compared.
If it differs, the object is never ended, so it is not saved. A file that has only grown is saved as far as it was read.

**Test.** `a_file_that_is_rewritten_as_it_is_put_is_not_saved_and_one_that_grows_is`, which without the fix sees exit 0.

**Cost.** Each file is read twice, and hashed twice more.

**Attacked.** A store through a memory map to a page that is already dirty changes no time, and its splice was saved. Every file is now read twice, whatever its times say, and the same test has that case.

**Attacked again.** A file that was cut short as it was read was refused. One that another was renamed over was saved whole, as it had been.
