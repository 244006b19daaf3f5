# ford9: an outage of the buckets stops every write from being confirmed

**Who found it.** A model tester found it, by reading the audits' code.

**How it showed.** The class is HANG. Two archives of three have cold stores, and their buckets answer 503. All three are up and have room.
Writes are confirmed at first. About 90 s after an audit has drawn a moved object, the others discount that archive and raise `audit_failed`.
Then `put --wait` stands still for over a minute. In one longer wait it exited 3 after 66 s, since its data could not be announced. The gateway has no alert.
It takes the buckets of all archives but one, as when they share a provider. With one bucket of three down, a write was confirmed.
It breaks Q253 and P28: an archive "takes new data for as long as its disk has room". The false `audit_failed` also breaks P24, and its cure advises removing the archive.
It showed in 3 plays of 3, and the control passes. The script sets `--audit-interval 1s`, which only brings the first audit forward. In plays by hand, all was well again 45 s after the outage. An earlier form of the script, in which the auditors had moved their own segments too, did not show it.

**Cause.** An archive whose bucket is down answers an audit with `Reply::Behind`. `crates/sync/src/follower/audit.rs:358` counts thirty of those as a failure, though the archive's heartbeat says `cold_store_down`.
`crates/sync/src/holder/placement.rs:204` offers a discounted archive no batch, so the first archive finds no two partners. The causes come from reading the code.

**Fix.** There are two verdicts. An archive that only puts questions off, and says that its cold store is down, is discounted but *excused*. Its copies count no more than a dark archive's. But what it claims is taken to exist, it keeps its place in the shares, and it is offered new data if no other archive will do.
The excuse lasts until the verdict is lifted, since that takes some 45 s after the outage. A wrong answer ends it. A liar gains no more by it than by going dark, but for being the last choice as a partner.

**What lost.** Giving no verdict at all. Copies that nobody can read would then count for as long as the outage lasts.

**What it leaves.** `audit_failed` is still raised, beside `archive_cold_store_down`. The new data that such an archive takes is not counted until the verdict is lifted. A node that restarts knows of the excuse only once that archive says again that its cold store is down.

**Cost.** None in a healthy mesh.

**Tests.** `testing/known/settled/ford9_outage_of_the_buckets_stops_every_write.py`, and `an_archive_whose_cold_store_is_down_stops_counting_but_is_believed_until_it_is_disproved` in `follower/tests/overload.rs`.
