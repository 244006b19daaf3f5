# W76: `ls --versions --since` left out a version with a wrong clock, and did not say so

**How it showed.** A tester of the clients found it. A logger's clock went back a month. `ls --versions` marked that version, but with `--since` it was neither listed nor counted.

**Cause.** The mark also goes by the version before. The count went only by whether the time was possible.

**Fix.** The count goes by the mark. A listing of names or of objects, and `get -r`, count such a file too, by the object before it under its name. They do not mark it.

**Test.** `a_version_whose_clock_went_back_is_counted_when_it_is_left_out` failed without the fix. It came to ask for the other listings too, and a checker saw it fail with the fix for names taken out, and with that for objects.

**Cost.** With `--since`, one more look in the catalog for each file that is too old.

**Attacked.** A tester ran the first script again, and it passed. Reading the change showed nothing more.
