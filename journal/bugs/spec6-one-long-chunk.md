# spec6: an upload in one chunk was held whole in memory

**Who found it.** A model that tested the promises.

**How it showed.** 200 MiB took a gateway far beyond its 32 MiB.

**Cause.** `s3s` gathers each chunk before it passes any on.

**Fix.** Unsigned chunks are cut up before it sees them. A signed chunk cannot be, so one of over 8 MiB is refused.

**Test.** The script, and `only_unsigned_chunks_are_cut_and_long_signed_ones_are_refused`.

**Cost.** One more copy of each byte of such a body.
