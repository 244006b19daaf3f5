# A third attack: what outlasts the thief

Status: a record of runs

This is the project's own check, and no outside audit. A reviewer who had written none of the code read FORMAT.md, PROTOCOL.md,
the threat model and the source, and looked for what [the earlier rounds](attack.md) had never tried. Each hole was found by reading,
shown by a test that failed, and then fixed. All the tests are of one machine's engines and processes.

## What had never been tried

| Never tried | Result |
|---|---|
| An address that is a *name*. Every search and every test used numbers, or a proxy | Hole 1 |
| Telling a lie to one node only, and then being removed | Holes 2 and 6 |
| The bulk lane, and many lanes at once, from a gateway | Hole 3 |
| Floods of the messages that make a gateway write: `Shown`, `Frontier`, `Refer` | Hole 4 |
| Large records between an archive and a gateway that takes it to be out. The search's records are small | Hole 5 |
| Deeds 8 to 10, hidden deeds and both versions of record in a fuzzer; a gateway's small files | Two panics |

## What was found

| | Who could | What | Now |
|---|---|---|---|
| 1 | A stolen admin, **even after its removal** | Stop every node, by admitting archives under names whose lookups hang. Lookups shared the threads that save and commit, and every address is dialled for ever. In the test a laptop could not even start. | A lookup has a thread of its own. |
| 2 | An archive, **even after its removal** | Stop a laptop's reads, or hide every report of a loss from it, with one `Reports` whose stamp no honest archive had heard of. | A laptop takes stamps back to its clock. An archive that overrules a report passes on its own. |
| 3 | A stolen gateway | Fill an archive. An offer in the bulk lane was not checked against the allowance, and each of 16 open uploads had all of it. | All that a sender has open is checked together. |
| 4 | An archive | Queue a job on a gateway for each `Shown`, without bound, and an fsync for each `Refer`. | One job waits at most, and one referral counts in a session. |
| 5 | A stolen admin | Keep the response from a gateway for good, with more junk before it than a call carries, or more after it than a group holds. | A removal is sent ahead of its past, and stops the gateway. A restatement with its past is a group of its own. |
| 6 | A stolen admin, even after its removal | Hide a conflict between a gateway and its replacement, by naming a run of 2⁶² positions. | A former admin's runs date nothing unless they are still trusted. |
| | A disk | Panic a gateway with an impossible number in `eras` or `witnesses`, under a good checksum. | Such a file counts as lost. |

## Choices

None of the options that lost was built.

| For lookups | |
|---|---|
| One thread for all, or a turn among the long jobs | It keeps a gateway at four threads. But a thief's names then hold up an honest witness's, which counts as silent, and waits twice as long each time. |
| A resolver that needs no thread | It closes the hole, but is a large dependency for the gateway build, and passes over the system's other sources of names. |
| **A thread for each, one for each name at a time, and 32 in all beyond the first 64 addresses** | Chosen. A gateway that dials by name has a fifth thread for a moment, and under attack up to 96 more. |

| For stamps | |
|---|---|
| Forget what a removed archive told | A true loss is forgotten when an honest archive is retired, and a lie that another passed on stays. |
| Let laptops tell archives their stamps | A stolen laptop could then invent reports too. |
| **Take a laptop's stamps back to its clock** | Chosen. If that clock is slow, an older report can win until an archive with the latest is reached. |

A record is taken only with its whole past. From an archive that is out, it is taken only once an admin's record has come to vouch for it. So junk that the
operator had seen had to fit one call of two minutes, which at 8 kB/s is about 1 MB.

| For junk | |
|---|---|
| Take any witness's records as a member's | A removed archive could then hand backdated removals to every gateway. |
| Let a call last while it brings records, or keep what it brought | The gateway publishes to the thief until the junk has crossed, so the thief chooses the bound. A thief's witness could also hold up every sync. |
| **Send the removal first, and publish nothing until its past has come** | Chosen. The bound holds whatever the junk weighs. The price is an outage that may need a courier, which a stolen admin could cause already. |

The test stands for a slow radio by dropping every `Records` message. [The threat model](../docs/THREAT_MODEL.md#floods-and-delays) has what still takes a restatement.

## What held, as far as reading shows

- A record's sequel is under its signature and in its id, so nobody can strip it. A record of version 1 in an older mesh gains its author
  nothing: the thief's removal of itself in that version leaves its deeds standing only while the remover is in office.
- An answer is bound to a fresh nonce, and a receipt to its batch and its signer's heads. A replayed `Frontier` can only add a warning.
- A gateway is never sent a reader seal, whatever it asks. A planned batch's id, and an object's, follow from a random key, so neither confirms a guess.
- Small bodies that a hostile archive forwards in a gateway's name cost one more sending, however often it does so. This one is now a test.
- A claim about a line only orders dials.
- `Pull` gives a hostile archive the priority of a first copy for batches that it could fetch anyway. Fast Open lets a forged SYN draw one TLS answer, to 256 callers at a time.

## Not tried

Sockets and memory under thousands of dead addresses. The cutoffs of `remove`, S3's handling of lapsed deeds, and the rewrap, beyond their own tests.
A node with no clock, or a slow one, refuses stamps near the bound of a right one, so a liar can keep one gateway's reports from it; that was read, and not shown.
[The table of fuzz targets](../testing/fuzz/README.md) has the new ones, and the decoders that still have none.
