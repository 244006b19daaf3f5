# K80: two tests had been bent round an object with one copy

**Who found it.** A model that read the project's own records of its tests.

**How it showed.** When `ls` stopped listing such an object, a test of pins was switched to `keep = 'catalog'`, and a test of recovery began to read by id before it read by name.

**Cause.** [K22](K22-object-on-one-archive.md), whose fix restored the first test.

**Fix.** The second reads by name alone again. It passed 12 runs of 12 on a busy host.

**Test.** `a_sync_mends_what_every_archive_lost_and_no_read_passes_over_it_while_it_is_sealed`.
