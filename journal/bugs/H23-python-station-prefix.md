# H23: a loss at gauge-10 stopped Python's `find` of gauge-1

**How it showed.** `find`, `isdir` and `info` raised `NotWhole`.

**Cause.** They listed every name that begins with `gauge-1`.

**Fix.** A station is listed with its slash.

**Test.** `test_a_station_is_asked_about_without_those_whose_names_begin_with_its_own` saw the bare prefix without the fix.

**Cost.** None.

**Attacked.** `exists`, `isfile`, `ls`, `du`, `walk`, `glob`, and recursive `cat` and `get` of gauge-1 all answered beside the loss at gauge-10.
