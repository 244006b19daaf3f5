# One protocol

Status: replaced in part by [upgrades from the office](upgrades.md), whose lifeline reaches a gateway of another version

## The problem

Archives served gateways of the first release, and version 3 had three revisions. That took 15 gates on what a peer could be sent, a second
judgement of the roster by the first release's rules, and a path that withheld a new key from gateways that could not carry its envelopes.
It bought less than it seemed to. An old gateway was still refused while an analyst was suspended or the roster was flooded, signed no loss, and asked no witness,
so each promise about removals and losses had an exception for it. The cause of the gates was one rule: a peer hung up on any message that it did not know.

## The options

| | For | Against |
|---|---|---|
| Serve old gateways for ever | Nobody has to visit a gateway. | Certain reads and signed losses would each need a second, weaker rule. |
| Serve the last version only | One upgrade's grace. | The same code, written again for each version. |
| **Refuse every other version** | One rule. Nothing is lost, since a gateway goes on saving. | Every gateway must be upgraded before its card fills. |

We chose the last. A courier can still carry an old gateway's data, since files are stored data, and those always open.

## How a version grows now

An unknown message or field is skipped. Some additions must not be, so the sender can mark them. We weighed three marks:

- **A CBOR tag on the field.** The decoder skips unknown fields with their tags, so it would need a second pass over every message.
- **Odd and even numbers,** as a batch's optional fields have. A message's fields are an array, so each gap would cost a byte.
- **Numbers after the message,** in the same frame. They cost nothing until they are used, and need no second pass. Chosen.

## What an old program shows

`090a275` reads our `Hello`, and raises `other_version` itself. The first release cannot. If the first field of `Hello` is not 1, it logs the refusal, but hangs up
before its own `Hello` has left, so no archive could name it. An operator looks at the archives, and not at a gateway's log, so that field stays 1.

## Folders of 294150e

They had been refused as never released, though that commit was on the main branch. No file needs rewriting. Its batches are of version 2, whose era has two more fields, and its roster
records may have a settlement or an allowance in the open. Both are read again. Its capsules name no earlier lives, so its objects are ordered by era and position, and need no proof, like the first release's.
Its backlog is sent in new batches, which at first claimed lives for it, so that a file's old and new rows read as a conflict. Now an outbox with no trail notes its end at the upgrade, and batches before that have flag 256.
The file of eras does not decode, and is made again from the gateway's own last batch.

## What is left of earlier releases

A review proposed to convert old folders once, in one module, and expected that to save 300 lines. We listed every such place in `sync`, `node` and `cli`, and did not gather them.

| Conversion | Where it is made |
|---|---|
| Losses and alarms in `gateway-reports` | `sync/alerts/reports/earlier.rs` |
| Deltas' record, and what was announced or written off, in `unannounced` | `sync/publisher/deltas.rs` and `owed.rs` |
| A bare profile | `node/folder_version.rs` |
| `spending.json` | `node/budget.rs` |
| The memos of files that were put | `node/save/deltas/memos/mod.rs` |
| Names that were left in the clear | `node/read.rs` |
| The marks on a folder of copies | `cli/copies.rs` |

All but the first take under fifteen lines, and convert as they read. A step that rewrites a folder once has to write, and a gateway must send its backlog from a card that takes no write.
So each reader would still need the old shape, or the engine a second place to read from. Two of them also need keys that the folder's lock does not give.

Three things exist only for the first release's programs, and stay since they are not there to talk to those. `early_version` and the publisher's `awaits_hello` let the alert `other_version` name such a peer.
The bar in `data/keys` keeps that program from deleting a backlog which it cannot read.

We also searched those crates, by name, for public items with no caller, variants that nothing sends and settings that nothing sets. That found two methods, one message, and the conversion of a list that no release wrote. Those are gone.
