# T28: an archive sent a gateway's records back, and was blamed for it

**How it showed.** `archives_that_are_said_to_be_out_are_not_blamed_for_a_thiefs_junk` failed once with `too_much`, while W52 was being fixed. A developer traced that at the same commit.
The archive was one of the thief's, but ran the ordinary engine, so it could happen to an honest one.

**Cause.** A gateway got 3 MB of a thief's junk during a visit, and passed it on in a group of many frames. The archive took each frame as it came. Its roster had then grown beyond the heads that the gateway
had last declared, so it sent those records back. Both ways went on its tab, which has room for the roster once (T24). So a thief could have an honest archive shunned, and the radio carried the junk once more.

**Fix.** Each end remembers which records it has taken from a group that has not ended, and does not send those back (`membership/exchange.rs`).

**Test.** `an_archive_is_not_blamed_for_junk_that_reaches_a_gateway_during_a_visit`, in which the gateway blamed an honest archive before.

**Cost.** None. An archive of an earlier build still sends them back.

**Searched.** Fresh seeds of seven of the simulator's modes, about 17,000 in all, found three failures. Each fails without this fix too.

- `--siege` 72000078: an honest archive that is said to be out sends 6 MB of junk in one group, and is hung up on for `too_much`. That is the bound on an outsider's group in `membership/exchange.rs`. A roster has room for so much after a restatement.
  The gateway kept none of it, and paid for 5 MB at each such call. A sender now ends a group before it passes that bound (`membership/outgoing.rs`), at the cost of one more list of heads.
  `nor_are_they_blamed_for_more_junk_than_a_gateway_holds_at_once` failed before, and the seed is among those that every run plays.
- `--mishaps` 73000520: a batch is called replicated that is not durable on one archive. The mishap makes a courier's receipts itself, from whatever it finds on archives' disks, and that archive had only just asked for the batch. So it is a fault of the simulator: that archive was not among the three that really signed.
  The mishap now looks only at what is durable, as an archive does before it signs. Its checks are the same, and every run plays that seed.
- `--erasure` 72000172: after two removals, an analyst holds one object that never gets three copies, and raises `not_replicating`. It is [H74](H74-refilled-archive-never-signs.md).

**Attacked.** A tester only read the change, and found nothing.
