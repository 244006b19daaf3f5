# W146: `--since` left out a log whose clock had gone back, and did not say so

**How it showed.** A tester of the clients found it. A logger's clock went back a year. After one more row, `ls --since 7d` said that it had left out a file. After two it said nothing. That breaks P43.

**Cause.** The fix of [W76](W76-since-leaves-out-a-wrong-clock.md) looked only at the object just before the latest. `ls --versions` compared only versions, and a file that grows is one.

**Fix.** A file that is too old is counted if any object of its name has a possible time that is not (`Reader::files_dated_since`). `ls --versions` counts the latest version so, and any other that grew from such a part.

**Test.** `a_log_whose_clock_went_back_is_counted_however_many_rows_have_followed` fails without the fix.

**Cost.** With `--since`, every object of each name that is too old is looked at in the catalog.

**Attacked.** The script that showed it now passes. Over 20,000 old names `ls --since` took about 2 s on a busy machine, where `ls` took 0.7. Over four names with 40,000 old versions it took 0.3 s. Neither counted a file as left out.
