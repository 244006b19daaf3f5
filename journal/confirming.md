# Confirming

Status: replaced in part by [asking what is lost](asking-what-is-lost.md), for writes that the archives have lost, and by [receipts that cover bases](receipts-cover-bases.md), for bases

## The problem

"Confirmed" was a boolean that each command put together from several waits. Three testers found three ways to make it true of a write that no quorum knew:
[a kill](bugs/core1-kill-forgets-an-unannounced-write.md), [a `write-off`](bugs/core2-write-off-confirms.md) and [an order](bugs/core11-released-by-an-order.md).
And `sync` exited 0 beside files that it had not looked at or held back, while two cures told the operator to delete a card on that word.

## One answer

`Engine::confirmed` gives a `Confirmed`, which says of any position what it lacks. It is worked out from the outboxes and from one ledger, `publisher/owed.rs`, and never from how a wait ended.
A wait only changes the ledger. So a wait that ends too early can now cause a needless exit 3, and no false exit 0.

## Keeping the ledger

No option here was timed.

| | |
|---|---|
| Write it with each batch | It is the simplest. But a gateway that sends a row a minute would replace a file, with two fsyncs, each minute for years. |
| Keep only how far each log is confirmed, and wait for one run from there | A hole, where an object has rotted, breaks the chain. No announcement can span it, so that wait would never end. Nor would it cover what has overtaken a backlog. |
| Work it out from the store's copies | A disk budget or a full card drops those. |
| **Write it only when a start could not work it out** | Chosen. After each landing, the publisher does what a start would do with the old file, and writes a new one if that gives another result. No list of special cases has to be kept right. |

The store's copies still serve where there is no file, as after an upgrade from a release that was killed.

The ledger once dropped its oldest run when it had more than 16 that could not be joined. It now asks about 16 at a time.

## A write that will never be announced

If all three holders lose a write before it is announced, no archive knows that it existed. `write-off` used to clear the whole ledger for that case.
Our first plan was to clear only what a welcome had called gone, but a welcome knows only of what its archive has listed or heard announced. So the gateway says which positions it had receipts for, which is now part of [the one question](asking-what-is-lost.md).

## The simulator's check

`blindmesh-sim --confirming` looks every 10 ms at what a gateway calls confirmed. A quorum must have each such write's announcement, and its bytes and those of its bases must be intact on some archive.
Each seed is then played again with the real reader, which starts from an empty disk at each confirmation, and reads the write and its bases by id. Its deltas only name their bases. The plants `forget-what-is-owed` and `trust-the-bases` put core1 and K1 back. Of 40 seeds, 32 and 35 then failed, and of 600 with no plant, none did.

## What `sync` says

Exit 3 for a failed look was once built and taken out, since a script that tries again spends the radio ([the look](sync-and-the-look.md)). But scripts and people also delete cards on exit 0, and that cannot be undone.
We considered a `sync --all` for them. That leaves the unsafe meaning as the default, so the flag goes the other way: `--allow-held-back`.

## One list of duties

A machine that only ran `sync` never scrubbed, and as a librarian never made a round, since each timer counted running time. `node/duties.rs` has the one list. A running node loops over it. A `sync` with no node does what has fallen due by the clock, which `files/duties` keeps.
A scrub in a `sync` reads its share for the time that has passed, and at most 256 MB. It runs beside the exchange and not after it, or a gateway with no link would never come to it. A whole `verify` once a week was the simpler way, but it could hold up a laptop's `sync` for an hour.
`settled/duties1_*.py` is the test.

## A wait beside silent archives

The test that a wait ends within 40 s beside silent archives had been dropped. Put back, it took 44 s, since the archive's own roll call now queues behind the one for the gateway's start. An archive now says no once every other has declined.
