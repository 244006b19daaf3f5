# W167 and H113: Python's `glob` took in too much

**How it showed.** A tester of the clients found both. `glob("dir/*/")` gave files as well as folders (W167). `glob("gauge-[12]/*")` had the doubts of every other `gauge-` station, which could warn or refuse (H113).

**Cause.** The last slash was stripped before it was looked at. And since the program's patterns differ a little from fsspec's, it was given only what came before the first bracket.

**Fix.** A pattern that ends with a slash gives only folders. The whole pattern is translated for the program: a plain class stays as it is, an odd one becomes `?`, and braces and backslashes are escaped.

**Test.** `test_a_glob_that_ends_with_a_slash_gives_only_folders` and `test_a_glob_with_brackets_has_no_doubts_about_what_it_leaves_out` fail without the fix.

**Cost.** None.

**Attacked.** A tester compared `glob` with fsspec's on a local folder, for 261 patterns with classes, braces, backslashes and letters beyond ASCII. Only two things differed: `x/**` leaves out the folder `x` itself, and a file's plain name with a last slash gives nothing.
