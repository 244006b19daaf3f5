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

**A fix to try.** Keep two verdicts apart. An archive that says its bucket is down, and only puts questions off, should stop counting as a live copy of what it has moved.
It should still be offered new data, and its claims should still show that objects exist. That would also fix ford10 and ford12.
