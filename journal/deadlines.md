# Every deadline, and whether it can cut a transfer short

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
| `WANT_TIMEOUT` | A repair | Silence, or a floor on the rate. For small batches from an archive it is the whole, doubled at each try |
| `PULL_TIMEOUT` | Notes | Time since the last new one |
| `LONGEST_CALL`, `OUTSIDER_STAY`, `FAREWELL` | Records to or from a witness or a stranger | The whole, against liars. The first two are off for a machine that waits for those records |
| The bucket's `SILENCE` | A move or a fetch | Silence, and a floor of 1 kB/s on an upload (H19) |
| `RECOVERY_TIMEOUT`, `COLD_TIMEOUT` | A local read of what has moved | Was the whole. Now only for a bucket that fails (H55) |
| `BUCKET_TIMEOUT` | A laptop's wait for an archive's bucket | The whole, 5 minutes for a block of 1 MiB. The archive cannot show that bytes are arriving |
| S3's `BODY_TIMEOUT` | An upload | Silence. `HEADER_TIMEOUT` is the whole, for the headers only |
| The dashboard's refresh | A page | Was the whole. Now silence (H56) |
| The dashboard's `CONNECTION_TIMEOUT` | Handing a page to the kernel | The whole, 30 s |
| A courier's `--timeout` | A delivery | Time since bytes or receipts last moved |
| `sync --timeout`, `--sync-timeout`, `status --timeout` | What the user allows | The whole, as their help says |
| `KEY_TIMEOUT`, `AT_HAND_TIMEOUT`, `ARCHIVES_WAIT`, `CHECK_IN_A_SYNC`, the monitor's `SYNC_TIMEOUT` | A wait, while the node's transfer goes on | The whole. They end in a stated doubt, a refusal, or a later try |
| `--notify`'s `TIMEOUT` | One short message | The whole, 30 s |
| The local socket | Commands' data | No limit |
