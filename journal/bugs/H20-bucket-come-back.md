# H20: `get` failed while archives fetched from their buckets

**How it showed.** With sound buckets on slow lines, a read said that no archive had a copy.

**Cause.** After 2 s an archive sent an empty proof for what was still on its way, as for what it lacked. The read gave up after 10 s of those.

**Fix.** An archive with nothing at hand and something on its way says *behind*. The reader then asks again, for up to five minutes for each query, even if a connection ends meanwhile.

**Test.** `a_read_goes_on_for_as_long_as_an_archive_says_that_its_bytes_are_on_their_way`, whose read failed without the fix.

**Cost.** Where the only copy in reach is in a bucket that is down, a read fails after several such waits, and not after 10 s.

**Attacked.** With its bucket down and the other archives stopped, a restarted archive said *behind*, and the read still failed with "no archive has a copy" after 50 s. The laptop dials an archive that cannot show a fresh roster again every few seconds.
In each such moment it was offline, which ended the wait, and a read has only four long attempts. Now a query that nobody answers goes on while any archive has said *behind* in the last 10 s.
`a_read_from_a_bucket_that_is_down_outlasts_any_number_of_short_breaks_in_its_connection` failed without that.

Later, all three archives were killed and restarted three times during a read from slow buckets. The read ended with the right bytes.
