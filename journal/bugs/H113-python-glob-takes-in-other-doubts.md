# H113: Python's `glob` had the doubts of stations that it left out

**How it showed.** A tester of the clients found it. `glob("gauge-[12]/*")` had the doubts of every other `gauge-` station, which could warn or refuse.

**Cause.** Since the program's patterns differ a little from fsspec's, it was given only what came before the first bracket.

**Fix.** The whole pattern is translated for the program: a plain class stays as it is, an odd one becomes `?`, and braces and backslashes are escaped.

**Test.** `test_a_glob_with_brackets_has_no_doubts_about_what_it_leaves_out` fails without the fix.

**Cost.** None.
