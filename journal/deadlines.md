# Every deadline, and whether it can cut a transfer short

Status: current as a rule. Its table of limits has not been kept up.

The rule is that no read, dial, upload or move to a bucket is given up, duplicated or begun again while its bytes are arriving. This is each limit in
`crates/*/src` that could cover a transfer. Pauses between tries, polls, and waits for a lock or a disk cover none. A row that names no bug was judged by reading.

| Limit | What it covers | Is on |
|---|---|---|
| `QUERY_SILENCE`, `QUERY_TIMEOUT`, the `Hedger`, `READ_TIMEOUT` | A reader's query | Silence, and a floor of 2 kB/s against liars (H01, H54) |
| `SILENCE` after a ping | A connection to an archive | Silence. A laptop's was shorter than its full line's round trip (H54) |
| `DIAL_STAGGER` | A second dial beside the first | Was the whole. Now it waits while dials get through (H54) |
| `TO_CONNECT` | A read's wait for dials and rosters | Was the whole. Now silence, on top of five of the line's round trips (H54) |
| `DIAL_TIMEOUT`, `HANDSHAKE_TIMEOUT` | One handshake, of under 1 kB | The whole, 30 s, which is under 300 bit/s |
| `publisher/watch.rs`, `PARCEL_SILENCE` | An upload | Silence. `RECEIPTS_DUE` begins once the archive has it all |
| `WANT_TIMEOUT` | A repair | Silence, or a floor on the rate. For small batches from an archive it was the whole. Now they earn time at a 64th of this line's rate, and a slower source has twice as long at each try |
| `PULL_TIMEOUT` | Notes | Time since the last new one |
| `LONGEST_CALL`, `OUTSIDER_STAY` | Records to or from a witness or a stranger | The whole, against liars. They are off for a machine that waits for those records |
| `FAREWELL` | The last words on a connection | Was the whole. Now a floor of 100 bytes a second, for as many connections as hold 8 MiB between them |
| The bucket's `SILENCE` | A move or a fetch | Silence, and a floor of 1 kB/s on an upload (H19) |
| `RECOVERY_TIMEOUT`, `COLD_TIMEOUT` | A local read of what has moved | Was the whole. Now only for a bucket that fails (H55) |
| `BUCKET_TIMEOUT` | A laptop's wait for an archive's bucket | Was the whole. Now it runs only while no archive that claims the bytes says that its bucket answers, with a floor of 1 kB/s. A laptop with `--keep own` is not told that, and has 5 minutes for each range that arrives |
| S3's `BODY_TIMEOUT` | An upload | Silence. `HEADER_TIMEOUT` is the whole, for the headers only |
| The dashboard's refresh | A page | Was the whole. Now silence (H56) |
| The dashboard's connections | Handing a page to the kernel | Was the whole, 30 s. Now no limit, but a slow reader makes way when its place is wanted |
| A courier's `--timeout` | A delivery | Time since bytes or receipts last moved |
| `sync --timeout`, `--sync-timeout`, `status --timeout` | What the user allows | The whole, as their help says |
| `KEY_TIMEOUT`, `AT_HAND_TIMEOUT`, `ARCHIVES_WAIT`, `CHECK_IN_A_SYNC`, the monitor's `SYNC_TIMEOUT` | A wait, while the node's transfer goes on | The whole. They end in a stated doubt, a refusal, or a later try |
| `--notify`'s `TIMEOUT` | One short message | The whole, 30 s |
| The local socket | Commands' data | No limit |

The changes to `WANT_TIMEOUT`, `FAREWELL`, `BUCKET_TIMEOUT` and the dashboard's connections came from this list. `small_batches_are_not_withdrawn_while_a_thin_line_brings_them_unless_they_only_drip`,
`last_words_are_sent_for_as_long_as_they_are_arriving_and_no_longer` and `a_bucket_is_waited_for_while_its_archive_says_that_it_answers_but_not_for_ever` failed without them. The last holds only the rule: no slow
bucket was played, and nor was a slow reader of the dashboard. They cost time against a liar. One that drips small batches holds a request for up to 64 times what they should take, and one that is alone in claiming
some bytes, and keeps putting them off, holds a read for 90 minutes and not 5.

**Attacked.** A tester read those four changes, and found no fault. None of them was played.
