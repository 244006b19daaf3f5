# H20: `get` failed while archives fetched from their buckets

**How it showed.** With sound buckets on slow lines, a read said that no archive had a copy.

**Cause.** After 2 s an archive sent an empty proof for what was still on its way, as for what it lacked. The read gave up after 10 s of those.

**Fix.** An archive with nothing at hand and something on its way says *behind*. The reader then asks again, for up to five minutes for each query, even if a connection ends meanwhile.

**Test.** `a_read_goes_on_for_as_long_as_an_archive_says_that_its_bytes_are_on_their_way`, whose read failed without the fix.

**Cost.** Where the only copy in reach is in a bucket that is down, a read fails after several such waits, and not after 10 s.
