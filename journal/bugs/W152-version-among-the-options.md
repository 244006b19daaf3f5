# W152: `fsspec.open(url, version=ID)` read the latest version

**How it showed.** A tester of the clients found it, with no fault. It gave the new bytes, and no warning.

**Cause.** fsspec hands such options to the file system's constructor, which ignored them.

**Fix.** The constructor refuses `version` and `version_id`, and names the call that takes one.

**Test.** `test_a_version_among_the_file_systems_options_is_refused` failed without the fix.

**Cost.** None.

**Attacked.** A tester reran the first script, which did not show the bug.
