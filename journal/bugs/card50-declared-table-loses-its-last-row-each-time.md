# card50: declared table loses its last row each time

**Who found it.** The model tester `card`, on the unchanged programs of `2e17df333`.

**How it showed.** Every table after the first loses its last row. `get -r` and `rows` exit 0, with no warning or alert.

**What it takes.** Plain use: a declared table is written whole, with no final line ending, within `watch-finished-after`.

**What it breaks.** Q159, Q156, P170.

**Cause.** An unended row was kept only by a scan that found its file changed. That scan had put the new table off, so none ever kept it. The tester `user` found it too, as user73.

**Fix.** Every scan that leaves a row gives it to [the store of remnants](../keeping-what-a-scan-saw.md), which copies it only if it lacks it.

**Cost.** A scan hashes the last block or two of each such file once more.

**Test.** Its script in `testing/known/settled`, and `each_table_of_a_declared_log_is_saved_whole_at_any_pace_and_with_any_ending`.
