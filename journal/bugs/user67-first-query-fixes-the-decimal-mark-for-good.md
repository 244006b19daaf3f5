# user67: first query fixes the decimal mark for good

**Who found it.** The model tester `user`, on the unchanged programs of `2e17df333`.

**How it showed.** An early query fixes the decimal mark, so a cached query gives `"1,002"` and a fresh one 1.002.

**What it breaks.** P170.

**Cause.** `crates/table/src/scan.rs:150`.

**Fix.** The parser lets no stretch of the cache end while its header rests on too few rows. A folder writes such a file's months again when it grows. Older caches are not read.

**Cost.** A file of under 24 rows is fetched whole whenever it has grown.

**Tests.** `testing/known/settled/user67_first_query_fixes_the_decimal_mark_for_good.py`, `testing/known/settled/lens20_cache_turns_levels_into_text.py`, and crates/table/tests/shortcuts, the seeded property test.
