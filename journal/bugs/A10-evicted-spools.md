# A10: evicted spools kept an upload from ever ending

**How it showed.** A hostile archive forwarded long spools of rubbish in a gateway's name. Each new one pushed out the gateway's
own, so on a link that kept dropping, its upload began again each time.

**Cause.** Forwarded spools shared the producer's four places. An archive that knew an object's id could also erase its spool by
offering it afresh, or spoil it again and again.

**Fix.** Each sender has its own four places for each producer, and the places to resume from follow the spools that are there. An
archive that offers an object afresh gets a spool under its own name, if the producer has sent any of it. Once a producer has
resumed after bytes that were wrong, or not there, no archive may write to its spool for that object.

**Test.** `no_archive_can_evict_or_erase_what_a_gateway_has_sent` was told to resume at 0, and
`an_archive_can_spoil_an_upload_only_once` never ended its upload.

**Cost.** An archive that knows an object's id can still cost its gateway one more upload of it at each archive. To keep forwarded
bytes wholly apart would have cost every honest failover those bytes.

**Attacked.** The simulator's `archives_that_are_all_slow_to_send_each_get_a_large_object_once` had been seen to fail, and this fix was suspected. On other seeds it failed in 4 runs of 22.
The traces led to older rules. A sender whose relay was called off, or whose request was withdrawn, had used up its one turn at the producer's spool, and began again from nothing.
So did one that followed a producer that had stopped in mid-upload. And a sender that lost the spool between its proposal and its offer was left to send all the rest for nothing.
A turn now lasts until the last byte, a stalled producer's spool is resumed, and the loser is told to stop.
None of 48 seeds fails now.
`a_sender_that_broke_off_resumes_where_the_producers_spool_ends` fails if a turn ends sooner.
