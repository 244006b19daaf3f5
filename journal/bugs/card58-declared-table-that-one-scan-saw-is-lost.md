# card58: declared table that one scan saw is lost

**Who found it.** The model tester `card`, on the unchanged programs of `2e17df333`.

**How it showed.** Four of ten tables of ended rows are lost, though a scan saw each.

**What it takes.** A declared table is overwritten after more than one scan, but less than two.

**What it breaks.** P58, Q159.

**Cause.** A file that was rewritten in place was put off for one scan, in case it was half written, and nothing of it was kept.

**Fix.** It is put off only if it shows no row of its own: it is empty, or shorter than the last and has no row, or shorter and begins with the same dated row. A file that its logger has open is given more doubt. Any other is taken at once. So is a declared log's file that is not rows, if it is closed.

**Cost.** A table that is trimmed by several writes, and closed between them, can be listed once more.

**Test.** Its script in `testing/known/settled`, and `each_table_of_a_declared_log_is_saved_whole_at_any_pace_and_with_any_ending`.
