# An attack on turnover, standbys and packed pictures

Status: current

A model that had written none of them tried to break [the roster's room for ten years](turnover.md), [standbys, lasting stops and `diagnose`](standby-and-diagnosis.md), and [packed JPEGs](packing-pictures.md).
It read the code, and ran test builds of `19067a5a` on loopback. This is no outside audit. It found no hidden removal, no leak and no wrong byte.

## What broke

| Find | How it showed | Now |
|---|---|---|
| Only a standby knew of the admin or the release key behind a fix (`dusk1`). | The fix started with the gateway's own roster, found no rollout, and went back as `withdrawn` within 70 ms. On loopback it synced in that time, and its second trial passed. By reading, a radio would use up all three. | A program on trial takes in the standby's roster. |
| `config.toml` had a setting of the later release (`dusk1 --setting`). | No standby could start, in thirty starts. | A standby passes over such lines. An unknown flag of `run` still stops it. |
| The gateway refused a question, or its clock was 30 days ahead. | `diagnose` gave a new order each time that the last had ended, 37 in 20 s, and then said that the gateway had not answered yet. | A command asks once, and says why it failed. Such a gateway still gives no diagnosis. |
| A second admin asked too (`dusk4`). | The first got no answer until the second had fetched one, which could be a week. | A question that is overridden is asked again. |
| Power cuts pass for crashes (`dusk2`). | After three kills, a sound gateway with twelve dark archives stood by for 114 s, and a `put` failed after 62. With three archives it was 30 s, and the `put` was saved. | A standby has its own lock, so `put` saves beside it. A watched folder still waits for it. |
| Two floods outweigh a restatement (`dusk3`). | See below. | [One restatement is enough](closing-what-was-restated.md). They still take more than 32 MiB. |

We let the trial read the standby's roster, and not the standby write the gateway's, since an older program may drop records that it cannot parse.

Neither way to spare a sound gateway its standby is sure. A limit on a standby's time would starve a slow radio of its fix. Counting only the starts of one boot is better, but misses a release that takes the machine down with it.

### Two floods

This is how it stood at `19067a5a`. [The mend](closing-what-was-restated.md) was none of the options below.

A restatement adds twice the first room, since its past may be a flood that a node was spared. That sum rested on the old weight, where a chain of records paid for its past and so ended at about 8,000.
A chain now pays nothing for that, and ends at 15,391. Two chains that have not seen each other then pay for every pair.

| A thief gives one chain to the archives, and another to a gateway | Old weight, by a sum | Now, measured in the roster's crate |
|---|--:|--:|
| What both weigh together | 24.7 MB | 76.1 MB |
| Restatements until the gateway has room | 1 | 5 |
| Memory that the gateway's roster gains at the first | about 12 MB | 44 MiB |

The gateway passes its chain on, which fills the archives again each time. No removal is hidden, since a full roster publishes nothing. But a gateway with 32 MiB cannot take the cure.
`one_restatement_makes_room_for_a_flood_that_its_author_was_spared` is expected to panic.

A thief can do worse by using the room for turnover too. We began each chain with 8,000 admissions of a gateway, each followed by its removal. A roster was then full at 28,803 records.
Both together weighed 231 MB and needed **14 restatements**, measured in the roster's crate. By a sum, the second chain's pasts take 155 MB.

#### Why it is not mended

We first thought that storing gaps as ranges would do, since what the second chain's pasts lack is one range. That holds only if one chain comes after the other.
`experiments/model/pasts_model.py` counts the bytes of the pasts alone, for two chains of 15,387.

| The order of arrival | Today | With ranges | Only what is beyond a parent's past |
|---|--:|--:|--:|
| One chain after the other | 44.4 MB | 0.1 MB | 0 |
| 4,000 of each by turns, which is about what a gateway has room for, and then the rest of one | 23.5 MB | 23.5 MB | 0 |
| Both by turns | 59.2 MB | 59.2 MB | 0 |
| Both by turns, each being 12,000 records in layers of four | 36.0 MB | 36.0 MB | 0.3 MB |

A weight must cover the worst order, so ranges cannot lower it at all. They would spare memory in the order that we happened to test, and a hostile archive would choose another.
The other options were only reasoned.

| Option | Why not |
|---|---|
| More room for each restatement | The memory stays, and the thief may fill that room too. |
| Another weight, with pasts stored as they are | Ten honest years are 11,581 records, and must fit. A thief can sign two such histories, whose pasts take 25 MB when one follows the other. So no weight alone can mend it. |
| The old bit for each earlier record, from record 12,000 on | A flood would end near 16,000 records, and not 28,803. That still leaves 48 MB of pasts, and a fleet's later years would pay for it. |
| A counter for each chain, weighed by the number of chains | Five hundred short branches cost a flood half a megabyte, and make every record of both floods dear. |
| A tree of bits that pasts share | It takes about 350 bytes for each record newly seen. That is 11 MB for two chains, and more for layers. |
| Only what a record has seen beyond its greatest parent | This is the one to try next. Its size goes by each record's own past, so no order changes it, and two floods take the sum of what each does. |

The last changes what a question costs. Whether one record saw another is now one look, and the weights that bound the time of a check count on that. It would need an index of its own, and those bounds worked out again.
Wide layers would also take more in that form than their pairs weigh today, so one restatement might still not be enough.

Once these weights are released, no later release may raise them. A mend after that has to make pasts smaller, and cannot make floods shorter.

## What held

| Promise | How it was tried |
|---|---|
| The same records weigh the same, the sum never falls, and none weighs more than before. | By reading each term against `412e7ab7`. Each counts a set, or a pair in both of its orders. |
| A short form is read as the record that was signed. | By reading: both ends resolve it in the past of one `Hello`, and the signature is checked after. Then two admins made five removals, one of them offline, and two replacements. A running gateway and one that had slept ended with the archives' digest. |
| Earlier rosters mean what they did. | Four earlier releases each removed two gateways and an admin. Today's program gave the same members, digest and count of suspect objects. |
| A standby leaves the gateway's data alone. | Every file in `data/` and `identity/` had the same hash after three standbys. |
| A standby hears of a removal. | An admin rolled a release out and was removed, while the gateway could not start. That release never ran. |
| A diagnosis comes by courier, and from a replacement. | Both came, the first with the node running and stopped. A replacement did not give its predecessor's waiting answer. |
| Only the admin who asked reads it, and it cannot drive a terminal. | By reading: its key, order and gateway are bound, its size is bounded, and control characters are replaced. `--json` escapes only what JSON must. |
| Every byte of a picture comes back. | 42 files were made from four real pictures: whole, cut short, spoilt, headless, joined, and cut or shifted at a block's edge. All came back from a watched folder by `get -r`, `get --range`, `recover read` and S3, with 162 ranges. |
| | Four more went in by S3, one in two parts. Two names were each overwritten eight times, in place and by renaming, and every version came back. The Python reader gave 15 files rightly. |

## Not tried

- Forged short forms, or a forged diagnosis, on real processes. The memory of a real gateway under two floods.
- A standby of a release that is really older, or on a full card.
- Lasting stops were only read. A thief who appoints admins, and stops their rollouts, lengthens each honest admin's list. `upgrade --stop` begins that list again.
- By reading, a standby does not know of removals that the gateway was shown ahead of their past. Over a link it cannot begin a trial while an answering archive has more to give. With a courier's leave and no link, it might.
- Faults under load, a slow link, and ARM.
