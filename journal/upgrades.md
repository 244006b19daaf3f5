# Upgrades, and going back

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

It ends at the first roster record of a later version. Admins could go on signing version 1 while a record fits it, and old
gateways would then last for ever. But a roster that is all of version 1 settles a contested name by rank, which a thief can
grind for, and a removal is just when that matters. So the old gateway stops, which is safe, and an alert names it.

An archive that has turned a gateway away may never see it again. Its alert ends when any archive reports having seen that
gateway since, which only a `Hello` that was accepted leads to.

## How it is tested

`crates/cli/tests/upgrade/` has a small mesh frozen by each earlier format, with a backlog, a half-saved watched file and a
courier's file. `scripts/test-first-release.sh` builds the first release from the history, and runs it beside this one.
