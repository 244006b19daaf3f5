# Asking what is lost

Status: replaced in part by [proving confirmed and lost](proving-confirmed-and-lost.md), for the rule and for what ends a loss

## The problem

A producer had three words for a write that the archives had lost: *gone*, *vanished* and *forgotten*. Each had its own field in a welcome and in the ledger, and its own way to be mended.
Each rested on one archive's word, so each needed a bound against a liar, and the bounds were bugs ([left26](bugs/left26-lost-log-is-not-saved-again.md), [well2](bugs/well2-dark-archive-hides-a-last-copy.md), [well3](bugs/well3-only-a-keeper-takes-a-last-copy.md)).
One dark archive, of any number, kept a loss from being called forgotten (`unlisted4`).

## One question

The producer names the stretches of its logs that have had receipts, each as announced or not, and their tips (`WhatIsLost`). Nearly always its archive knows a holder of each, and says so at once.
If not, it makes a certain read, asks for every list afresh, and applies one rule (`losses/rule.rs`):

| A position that no heard archive has | is not lost while |
|---|---|
| is announced | one of the three that pledged it is an unheard member. |
| was announced, and the certain read has no trace of that | (nothing: a quorum has forgotten it). |
| only had receipts | three archives are unheard. |

The archive then takes the producer's copies of what is lost. Whatever is lost still, it has two other archives find for themselves and sign. Only those three signatures change the producer's record (`publisher/owed/fates.rs`), and have watched files saved again.

It is asked once on each connection, at each `sync`, and with a visit once a sync's interval has passed. No write asks. A wait for a write also waits for a question that is open, so a write that is confirmed in one round trip needs nothing more. Only while something is missing does each wait ask again.

A courier carries the gateway's signed question, and brings back only a proof.

## Options

| Who says that it is lost | |
|---|---|
| One archive, as before | A liar can have a folder sent again at each visit, and every bound on that left a true loss unmended. |
| The producer makes the certain read itself | It needs 20 answers of 30 over the radio, at each connection. |
| An archive passes on a quorum's signatures | Those show that a quorum lacks it, which is true of most writes under shares. |
| **Three archives, each after its own certain read** | Chosen. It is as strong as the three receipts that it takes back, and costs the radio nothing until something is lost. |

| When copies are offered | |
|---|---|
| At each visit, as gateways did | It needed a saved list of dark holders, or a restart had history sent again ([left15](bugs/left15-history-sent-to-a-restarted-keeper.md)). |
| **When the archive asks, after the rule** | Chosen. The pledges in the announcement already say who the holders are. |

No existing message served. A welcome must not wait for a certain read, and `Announced` is asked only about runs that are not announced yet. The four new messages replace the welcome's three fields, the offers and lists of a visit, and the state file `old-holders`.

## Measured

The radio's bytes with 30 archives, as the median of nine runs:

| | Before | After |
|---|---|---|
| An idle `sync` | 675 | 739 |
| The same with ten archives dark | 597 | 666 |
| A `put --wait` of a few bytes | 935 | 935 |

`blindmesh-sim --losses` puts archives back from backups, rots copies, darkens a third and has one archive invent losses. It checks that nothing is sent again or called lost for darkness alone, and that each true loss is mended or told.

## Wrong guesses

- The archive first answered as soon as it had the copies. The simulator cut its power just then, and the producer had been told of a copy that was never durable.
- A gateway kept the seals of its last batch in memory. With several priorities, the simulator found the other logs' last writes sent again with no keys. It now keeps each log's last.
- An archive that had lost one side of a fork first waited for a certain read before it took the gateway's copy. Only it can know of that loss, so it now waits for none.
- An answer from the small side of a split stood until the next `sync`, and kept writes unconfirmed after the split had healed (seed 2 of `--confirming`).
- The 30 s for an answer first ran from the asking. Behind a flooded roster on a slow radio, the gateway then left each archive before its question had arrived (seed 196 of `--siege`).
- The minute for taking copies first ran from the last write to the socket, and a slow proxy holds more than that. Each byte that the archive reports now adds 4 ms, up to what we have sent. That alone failed in two plays of six, since one frame of 64 KiB took most of the minute. With a radio's frames, ten of ten brought the file back, and three of those still hung up once at the start.
- A copy with no keys first counted as found. `sync` then exited with 0 beside a file that nobody could read ([K8](bugs/K8-resent-without-keys.md)).

## What stays

- If no read can be certain, and something is missing, `sync` exits with 3 and says that it cannot tell.
- A courier brings the proof, so watched files are saved again. It does not carry the copy of a file that was `put`.
