# When a refusal is a breach

Status: current

## The problem

Both recorded judges allowed every refusal, and every failed wait, until the mesh had healed. A program that refused everything beside one dark archive would have passed. [One such bug](bugs/record3-sync-gives-up-beside-one-dark-archive.md) did.

## The options

| Option | Verdict |
|---|---|
| Believe the program's own count of dark archives | That count is on trial. |
| Judge only scenes that are staged at the end | It is steady, but never meets a fault in mid-request. |
| Fail each `sync` that runs out of time | The recorder allows as little as 1 s, so that would be a limit on speed. |
| **Work out from the recorder's faults whom each asker could reach** | Chosen. A refusal is a breach at once. Waits that time out are a breach once they have failed for 30 s on end. |

## How long a fault counts

A fault ends when its node is launched or its link is mended, and machines then need a moment. The longer that allowance, the fewer requests are judged. These are the reads that had a quorum, before the healing in the first recording.

| Allowance | A mild run, of 423 | A run with ambushes, of 1,142 |
|---|--:|--:|
| 8 s | 244 | 38 |
| 4 s | 317 | 97 |
| 1 s | 381 | 210 |

Neither had a breach at any of them. With 1 s, one of three records of the second recording had a refused wait. An archive redials within 2 s, and a second dial starts after 2.5, so the allowance is 5 s.
A rough run says little about refusals. To judge those, play it with `--fault-every 1.5 --without ambush,outage`.

## Wrong guesses

We knew a wait that had run out of time by its words. But a `sync` whose time ends between the receipts and the announcement says that too few archives are in reach, even if only two are not. So the judge goes by how long it took.

We took "a row can come twice after a crash" to mean the follower's crash. The strict judge at once found two rows that came twice after their *gateway* was killed. `rows_to_sqlite.py` documents that, with the same file and offset, and the judge allows just that.
