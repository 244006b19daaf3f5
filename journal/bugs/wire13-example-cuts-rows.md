# wire13: `rows_to_sqlite.py` cut rows short

**How it showed.** A model that tested the connectors found it. A row with the byte 0x85 lost its readings.

**Cause.** `splitlines` takes that, and some others, for a line's end.

**Fix.** The row is parsed as it is. It can have no carriage return any more.

**Test.** `test_the_example_stores_a_row_whole_whatever_separators_it_has`.
