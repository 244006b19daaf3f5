# What is trusted after a theft

Status: current

**The problem.** Four scripts read a thief's bytes, or lost honest ones, after the handbook's own commands. The options below
were argued and attacked on paper; only the chosen ones were built.

| Script | Cause |
|---|---|
| `--trust-before` trusted all of a replacement | It listed files under the machine's name, and not its station's. These are now two types. |
| `--trust-through` left a growing file with only its tail | Newest-first under a cover breaks the chain of hashes, and only the last run was trusted. |
| `--trust-through` trusted a forgery | The thief signed the good object again behind it, and the first batch found was taken. |
| A thief's retraction outlived its removal | A record counted for ever once its author's remover had seen it. |

## Which batches lead to the last good object

| Option | |
|---|---|
| Hashes, and stop if the object is in two batches | The obvious cure, and it passes the script. But if the honest batch never left the card, the thief's is the only one. It also cuts history at each break. |
| Hashes, and cross a break where positions meet | The thief can fill the place of an unsent backlog with forgeries, and the positions meet. |
| Lives alone: trust all that opens under a link before the object's | Sound against a stolen gateway, whose old links are gone. But a thief with a laptop has the seeds, and gathering leaves many links unused. |
| Follow what the disk had only heard of, too | It would cross to an earlier card unasked. It would also cross to a thief's clone, if the real gateway stayed on its pole. |
| **Both: follow hashes, check each step by lives, and cross a break only to a proved batch** | Chosen. Anything earlier that is off that line stops the command. |

Stopping needs a way on that a thief cannot block, and it can sign again every object on the card. So `--trust-batch` names a batch,
and is taken at its word. The refusal says which stretches the lives prove.

For `--trust-before` nothing can be proved, since a thief can append with a plausible date. The rule is only that the dates must tell
one story: in the order in which reads rank batches, the early ones come first, with no fork, and the last is about the newest.

**What attacking it found,** each now a test:

- A tip used to start at position 0, so that a late backlog would be trusted by its hash. A thief could name a forgery, and hand it over after the removal.
- The whole of the good object's batch was trusted. A thief who just goes on saving puts its own objects there.
- An old version signed again further on is honest, proved and early, and rolls a file back. No object may be at two places.
- A suspect batch that claimed an honest object's link, and did not open, made that life look like a copied process. Its names then read with a
  warning for ever. Only a batch that opens can now dispute a link.
- A restatement signed all trust again with the recovery key, so the vouching of a laptop that only later proved stolen could never end.
- A removal holds 128 runs, and the rest were dropped after the plan had counted them as trusted.
- A gateway that a thief admitted with `--replaces` stayed trusted after `remove --admitted-by`, and outranked the honest station.
- `remove LAPTOP GATEWAY` skipped the gateway if the thief had removed it first, and so kept the thief's choice of batches.

## The attacks that the tests try

**`--trust-through ID` trusts only what is proved.** It follows the hashes back from that object, and checks that each
batch opens under a link that the object's own capsule shows to have been used before it. Those links are gone from the gateway.
So it stops if the thief signs the object again behind a forgery
(`the_last_good_object_signed_again_behind_a_forgery_stops_the_removal_and_the_honest_one_is_shown`), even if the honest batch
never left (`a_good_object_that_only_the_thief_published_does_not_lend_its_trust_to_a_forgery`); or fills the place of an unsent
backlog (`history_before_an_unsent_backlog_stays_trusted_and_a_forgery_in_its_place_stops_the_removal`); or replays an old version
(`an_old_version_that_is_signed_again_later_in_the_log_stops_either_kind_of_removal`). Garbage that it signs under an honest link casts no doubt on reads
(`garbage_under_an_honest_objects_link_casts_no_doubt_on_the_honest_history`). It can always make the command stop, which leaves
`--trust-batch` and `--trust-nothing`. With a laptop's keys too, only the hashes hold, so it stops if a removed laptop could open that object
(`an_object_whose_capsule_a_removed_laptop_could_open_proves_nothing`): see [the threat model](../docs/THREAT_MODEL.md#a-stolen-gateway).

## A stolen admin's deeds

| Option | |
|---|---|
| Tell the operator, and change nothing | The thief goes on hiding versions until each is undone by hand. |
| `remove` signs the opposite of each | No rule changes. But a thief can fill the roster so that these do not fit, and each new deed needs an opposite. |
| The removal lists the records that it disowns | It allows a choice of deeds, but changes the format, and the list is as long as the thief likes. |
| **A statement counts only while its author is an admin** | Chosen. Allowances and settlements already worked so. It holds however the author went, and costs no record. |

One filter serves trust, retractions and allowances, and the account of deeds has a `match` with no wildcard, so a new deed does not compile
until it says what is left of it.

Taken alone, the rule would make every retired gateway's history suspect when the laptop that removed it is replaced. The first draft had
the remover sign that trust again, which fails when an admin removes itself, and takes over a thief's second thoughts with the rest. So it is
a rule: where only former admins removed a machine, what they all trusted stays so. That is never more than it had as a member.

The default is to end deeds, and not to stop and ask, because a removal is urgent. The price is that an honest retraction ends too, unless
`--keep-deeds` is given.

### Telling those who read

At first only the plan said so, and every other analyst read the bad value with no word.

| Option | |
|---|---|
| An alert | It does not reach the script that reads the file. |
| Warn where heeding every admin there ever was would give another answer | Short, but silent if the owner retracted a value and the thief brought it back. |
| **Warn of each lapsed record that says the opposite of what holds, until a record in force on that object has seen it** | Chosen. It needs no new kind of record: `retract`, `--undo`, `--dismiss` and `--keep-deeds` all sign the two that there are. |

Records that the removal had not seen count too, since an owner can retract offline. A thief gains a warning by that, and one command ends it.

### A backdated removal of a former admin

A thief could remove again an admin that had retired, on a past from before its work. That voided its removals, and with them all that they trusted, for good.
It was worse than hiding: with the honest removal void, the thief's own removal of the same gateway was the only word left, and its forgeries were trusted.

| Option | |
|---|---|
| Ignore removals by former admins where one in office has spoken | The stolen laptop is often the one that retired the other, and then none in office has. |
| Count every standing removal, void or not | A thief could go on shrinking trust after its own removal. |
| Have `remove` vouch for what the thief's removals took away | It misses records that arrive later, and brings back forgeries if the laptop's owner was the one who had cut them off. |
| **Believe a record that any believed removal of its author had seen** | Chosen, for trust only. Who may read still needs every removal to have seen it. |

One case cannot be decided. A trusts much and B little, and both are now out. Either B was a thief who hid history, or A was a thief whose forgeries B cut off,
and the records are the same. So the lesser trust stands, and the plan says so.
