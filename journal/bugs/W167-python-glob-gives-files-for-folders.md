# W167: Python's `glob` gave files for a pattern of folders

**How it showed.** A tester of the clients found it. `glob("dir/*/")` gave files as well as folders.

**Cause.** The last slash was stripped before it was looked at.

**Fix.** A pattern that ends with a slash gives only folders.

**Test.** `test_a_glob_that_ends_with_a_slash_gives_only_folders` fails without the fix.

**Cost.** None.

**Attacked.** A tester compared `glob` with fsspec's on a local folder, for 261 patterns with classes, braces, backslashes and letters beyond ASCII. Only two things differed: `x/**` leaves out the folder `x` itself, and a file's plain name with a last slash gives nothing.
