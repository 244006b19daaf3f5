# Upgrades, and going back

Status: replaced in part by [one protocol](one-protocol.md), for serving old gateways. A folder still stops an older program.

**The problem.** Three things were found by running the first release beside a later build. The old program took new outbox
entries for rot, and deleted the backlog. A gateway that was upgraded first replicated nothing, and raised no alert. And no old
gateway could publish to a new archive, though gateways are in the field and are upgraded last.

## Stopping a program that looks at no version

The first release cannot be changed, so the folder has to trip it before it writes. These were weighed, from its source.

| | What the old program does | |
|---|---|---|
| A version field in the profile | Ignores it. | |
| New outbox entries under a new folder's name | Goes on from its old position, and so forks the log. It still meets new batches in the store. | |
| Rename the profile | Says to run `request`, which overwrites the keys. | Worse than the bug. |
| A directory or a looping link in the profile's place | Stops, with no advice. | Not one atomic step, or not on a card with FAT. |
| **A profile that it cannot parse** | Stops in every command, before the lock. It advises restoring the file from a backup, which is wrong. | Chosen. The file itself says not to. Only `site` has another type, so scripts can still read the rest. |

The version is also in the *name* of an empty file in `data/`, because either half of a folder can be restored without the other,
and a name needs no free block and cannot lose a bit in a data block. The second format wrote no version. It always made
`data/uncommitted/`, which the first never did, and is refused by that.

## Why the upgraded gateway had no alert

The old archive read our `Hello`, refused its version, and dropped its own unsent `Hello` with the connection. To the gateway
that was a bad link. Guessing from "TLS finished, and then nothing" would raise false alerts on radios. Instead the old archive is
given nothing to refuse: the version moved to a last field, which it ignores, and so did a visit's witnesses. It answers, and *we* refuse.

## Serving old gateways

The same change lets an old gateway accept a new archive's `Hello`. What remained was small: answers go whole and not in brief, and
a list of the messages that version 1 knows filters the rest, so a new message is withheld unless someone adds it there.

At first that ended with the first roster record of a later version, which made one `allow` stop the whole fleet.

| Option | |
|---|---|
| Sign version 1 while a record fits it | A roster that is all of version 1 settles a contested name by rank, which a thief can grind for. An allowance never fits. |
| Show old gateways only the records that they can read | No new format. But a removal's past has the rest, so the first removal ends it, and every answer's heads need a second form. |
| Sign a second roster in the old format | Two histories to keep in step, and a thief's records in only one. |
| **Keep the old layout, and put what is new in a field that the old decoder skips** | Chosen. One history, one id for each record, and nothing to translate. |

The record's version moved into that field, so every rule that asks for it is as it was. A settlement or an allowance travels there whole, behind a
restoration of nothing. A removal may not, since the old program must see it. The warning before each change is gone.

The old program can now read everything, so it matters where its *rules* differ. We compared them line by line, and found three places.
It bars any key that was ever removed, so it would refuse the record that confirms the restating laptop: such an admission is hidden too, where it adds no power.
It knows no suspension, and would seal to the suspended analyst. And it lets a key be admitted again in another role. For those two, and for floods, archives turn it away.
The rule that version 1 may not follow version 2 had to go, because an old laptop can now hear of new records through a gateway, and its removal must count.

An archive that has turned a gateway away may never see it again. Its alert ends when any archive reports having seen that
gateway since, which only a `Hello` that was accepted leads to.

## How it is tested

`crates/cli/tests/upgrade/` has a small mesh frozen by each earlier format, with a backlog, a half-saved watched file and a
courier's file. `scripts/test-first-release.sh` builds the first release from the history, and runs it beside this one.
