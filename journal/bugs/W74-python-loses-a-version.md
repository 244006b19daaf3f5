# W74: Python did not find a version that it had just listed

**How it showed.** A tester of the clients found it. `open(name, version=ID)` raised `FileNotFoundError` once the logger had added a row.

**Cause.** It looked for the id in `ls --versions`, which gives a file that grew only by its newest part.

**Fix.** `ls --exact` takes `--version`, and opens the file as `get` does. Python asks that.

**Test.** `test_a_file_that_grows_while_it_is_open_ends_where_it_did` now reads the earlier version too. A checker took the fix out of Python, and saw it raise `FileNotFoundError`.
After each round, the histories of `testing/together` compare `ls --version` with `get --version`.

**Cost.** One more flag.

**Attacked.** A tester read nine earlier versions of a file that grew, was rotated, grew under its new name and was rewritten. Each had the right bytes and size. An unknown id, and an id under another name, were not found.
