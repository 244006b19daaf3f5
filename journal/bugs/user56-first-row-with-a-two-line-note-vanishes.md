# user56: first row with a two line note vanishes

**Who found it.** The model tester `user`, on the unchanged programs of `2e17df333`.

**How it showed.** A first row with a two-line note silently vanishes.

**What it breaks.** P171.

**Cause.** The line with the open quote was ignored when the header was worked out, and its second line looked like units.

**Fix.** Lines that one quoted cell spans are joined before anything else sees them, so the row comes. See [lim5](lim5-cells-that-span-lines-are-not-read.md). [The design](../rows-by-evidence.md) has the options.

**Cost.** Each line's quotes are counted.

**Tests.** `testing/known/settled/user56_first_row_with_a_two_line_note_vanishes.py`, and `a_quoted_cell_may_span_lines_but_never_swallows_a_row` in `crates/rows/tests/accounting.rs`.
