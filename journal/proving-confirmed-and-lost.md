# Proving confirmed and lost

Status: current

## The problem

Three model testers made archives sign that data was lost while they held it, and made a gateway call data safe that no archive had. A design review put that down to three causes.

1. A write was confirmed if it was on no list of lacks, so whatever was forgotten became confirmed ([probe2](bugs/probe2-restart-has-watch-delete-delete-a-file-known-missing.md), [probe7](bugs/probe7-one-bad-read-forgets-a-write-off.md)).
2. A loss was guessed from how many archives were unheard, and one unsigned answer ended it ([last5](bugs/last5-told-that-every-archive-lost-data.md), [probe12](bugs/probe12-one-stale-answer-erases-a-proved-loss.md)).
3. A batch was known by its position, or by an id that was only foretold ([keel1](bugs/keel1-gateway-is-told-that-every-archive-lost-a-file-that-all-hold.md), [tally5](bugs/tally5-a-loss-on-a-forked-log-is-called-safe.md)).

No option below was timed. Each was judged by the simulator and by the testers' scripts.

## What a write can be

| After its receipts it is | when | Its copy | `sync` |
|---|---|---|---|
| unannounced | a run is owed for it, or the record knows nothing of it | goes only when the card runs short | 3 |
| confirmed | three archives have signed that it is announced | is a spare | 0 |
| missing | one archive says that none in reach has it | goes only when the card runs short | 0, or 3 if it cannot tell |
| unfound | three sign that none in reach has it, and darkness alone does not explain that, or has lasted a day | stays, and is sent again | 3, with the dark archives' names |
| lost | three sign that every member lacks it | stays, and is sent again | 3, with the advice to write it off |

Darkness explains a write if an unheard archive has claimed or pledged it, and no pledger in reach lacks it. Nobody knows who signed for an unannounced write, so three unheard archives explain that.
This count is what is left of the old guess. It is sound for what it now decides: with fewer than three unheard, some signer in reach has lost its copy.

## One statement for all three findings

| Option for the end of a loss | |
|---|---|
| One archive's word, if it rests on live copies | It mends the stale list, but a liar could still end a loss, and a courier could carry nothing. |
| Name the run again, and wait for its announcement | The book still has the announcement of a lost write, so that proves no copy. And a gateway that has dropped its copies has no tip to name. |
| A new message | It needs a new protocol, and a second copy of the reading and the signing. |
| **Two optional fields in the loss that archives already sign** | Chosen. `unheard` makes it unfound, and `found` tells of what is back. |

The last release drops fields that it does not know before it checks a signature. So it takes an unfound for a forgery, asks three archives, and says that it cannot tell.
We thought that harmless, but it then saves no watched file again ([osier3](bugs/osier3-old-gateway-saves-nothing-again-while-an-archive-is-dark.md)). So it is given a plain loss where its own archives would have given one.
It would do the same for ever with a `found`, so a word that has only that travels beside the verdict.

A question could not gain a field, since an archive hashes what it has decoded. So a position whose return is wanted is listed twice, and the question is dated by an empty stretch. Older archives pass over both.

The same `found` rebuilds the record. A position that has landed and has neither a fate nor a run is listed for either outcome. The archives have a quorum store its announcement before they sign.

## The record

We kept the rule that the file is written only when a start could not work it out. Writing it at each release would cost a gateway that sends a row a minute two more fsyncs a minute, and a positive proof makes that needless: what a start cannot work out is unproved, and no longer confirmed.
For the same reason a save that fails does not hold back the outbox. On a full card that would keep the room from ever being freed. It is tried again with each commit, from the room that is reserved for it. A kill before that can still forget that a write is missing, until the next question.

A record of the last release is believed. Its `Announced` came from three signatures too, and the next question tests it. To rebuild it would have every gateway of a fleet cause a certain read, and would leave a gateway with no link unconfirmed for two trips.

## Which copies may go

`Need::yields_to` in the store is the one rule for the budget and for spare copies, and `Owed::tell_store` feeds it from the same record as `Confirmed`.

A gateway that nobody waits on never hears that its writes are announced, so its budget would never be kept. It now asks by itself when such copies are in the way and its radio is awake. That is once for each budget's worth of data, and at most every eight seconds.

What is only missing may go for a new save. One archive's word must not be able to fill a card, and the reading that would be refused is surely lost.
So may what is lost, once three archives have stored its bytes again and lack only the keys ([osier1](bugs/osier1-useless-copies-fill-the-card-after-a-loss.md)).

## Wrong guesses

- An archive that had taken the gateway's copy of a fork's side walked it back, to see how much was lost. The other signers have no such copy, and refused. The gateway now names the batches.
- With several batches of that side to take, the archive asked for the last again and again, since a copy with no keys is never held. It now goes by what it has listed.
- A stretch whose tip was lacking could not be found in part. That would have kept an older backup from ending part of an ordinary loss, so it holds only where the other card's batches lie.
- We took [tally9](bugs/tally9-a-wait-does-not-end-while-later-writes-go-on.md) to be all in what a wait names. Half of it was in how archives announce.

## The simulator

`blindmesh-sim --losses` now holds that a write is lost only with nobody dark, that an unfound one is on no archive in reach and names the dark, that a confirmed one is in reach, and that a kill with no link forgets none of that.
`--proofs` adds a card that is put back, and writes whose holders are wiped beside dark ones. It has no couriers, and kills only between steps.
Of 30 seeds, none fails as the code stands. With the old ways put back, 8 fail if dark archives are not waited for, 12 if tips go by position, and 8 if a start forgets what was found. Those are now the plants `guess-at-the-dark`, `go-by-position` and `forget-the-findings`.
