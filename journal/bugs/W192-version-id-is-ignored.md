# W192: Python's `open(name, version_id=ID)` read the latest version

**How it showed.** A tester of the clients found it, with no fault. It gave the latest bytes, and no warning.

**Cause.** Other file systems of fsspec call a version `version_id`. `open` and `info` ignore options that they do not know, and [W152](W152-version-among-the-options.md) had mended only the constructor.

**Fix.** Both take it for `version`, and so does all that reads through them. They refuse two that differ.

**Test.** `test_version_id_is_taken_for_version` read the latest without the fix.

**Cost.** None.

**Attacked.** Thirteen ways to read or describe a file give the named version. `ls` and `exists` ignore both spellings.
