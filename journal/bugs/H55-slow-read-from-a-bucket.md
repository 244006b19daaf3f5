# H55: a slow read from a bucket was given up

**How it showed.** Found by reading, and then shown on a real S3 server behind a thin line: a recovery ended with "cannot read from the bucket: it is too slow" while its bytes were arriving.

**Cause.** A recovery, and an archive's own `get --raw`, gave each block of 1 MiB a minute in all. That needs 140 kbit/s, and five times as much while it reads ahead.

**Fix.** The minute ends the wait only if the bucket is failing. Each fetch already ends on silence.

**Test.** `recovery_waits_for_as_long_as_the_buckets_bytes_are_arriving` failed with that error. The same change in `LocalStore::read` has no test of its own.

**Cost.** None.

**Attacked.** A tester only read the change, and found nothing.
