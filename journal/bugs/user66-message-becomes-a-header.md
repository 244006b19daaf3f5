# user66: message becomes a header

**Who found it.** The model tester `user`, on the unchanged programs of `2e17df333`.

**How it showed.** The message `Time,synchronised` silently renames the later readings.

**What it breaks.** P170.

**Cause.** Any line of words with `Time` among its first cells began a header.

**Fix.** The next row must fit it. A line of two cells must also share a heading with the old header, or the rows must change their width. If a header of the same width shares no name but the time's, its rows have a warning. [The design](../rows-by-evidence.md) has the options.

**Cost.** A wholly renamed header of two columns is taken for a message, with exit 3.

**Tests.** `testing/known/settled/user66_message_becomes_a_header.py`, and `a_message_is_no_header_but_new_headings_are` in `crates/rows/tests/accounting.rs`.
