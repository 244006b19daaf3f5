# T03: a gateway that lacked over 16 MiB of records was sent none

**How it showed.** After two floods and two restatements, a gateway that came back heard nothing in 40 syncs, and published to the thief with no alert.

**Cause.** All that a peer lacked was queued at once, and a connection with 16 MiB queued is dropped, with the removal that was sent ahead.

**Fix.** Records wait in `membership/outgoing.rs`, and are queued a frame or two at a time, as the connection drains. Removals overtake them.

**Test.** `a_gateway_that_lacks_more_records_than_a_connection_can_queue_gets_them`. With `queue-all-records` planted, the search for sieges finds a page that opens to the thief.

**Cost.** Other messages can overtake a group of more than 256 KiB.

**Attacked.** The links to the honest archives were slowed to 500 kB/s, and cut every two seconds. The gateway stopped, raised `removal_awaited`, and leaked nothing. Left running with a sync each second,
it caught up. With 25 syncs of two seconds and the usual interval it had not caught up two minutes later, and was still stopped.
