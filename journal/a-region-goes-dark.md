# A region goes dark: power cuts, and a `sync` that failed

Status: current

**The problem.** In `region`, the p99 wait was 68 s where an ideal mesh needs 38 to 45, and radios carried 1.39 bytes for each byte saved. Once, a gateway's last `sync` did not succeed.

## The `sync`

It did not come back in the lab, and its logs were gone. So the simulator got a story like it, `blindmesh-sim --region`, which failed on 60 seeds of 60.

A `sync` ends by asking its archive to announce the gateway's place. That request gets no `Progress`, so nothing watched the connection meanwhile. If that had died, or the archive had frozen,
`sync` waited 16 s and exited 3, without dialling anyone else. Now a gateway knocks when that answer is late, as it does for a batch, and then fails over. No seed of 48 fails.

That fits what the lab had noted, since it said "did not end" of any `sync` that failed. We cannot prove that it was the same fault. The lab now gives the reason.

The simulator also showed an alarm that stood for ever on a laptop, once every archive had lost it. Only an archive that has an alarm has the gateway end it, so a laptop now hands it back.

## Where the slowest 1% lost their time

They were gateways that lost power for 17 to 31 s, which the floor does not count. Beyond that, the mean one lost this:

| s | Where | What was done |
|--:|---|---|
| 5 | Before the cut: a failover, and the bytes that were in flight | |
| 4.1 | Sending again what already had three receipts | See below |
| 1.9 | Dialling dark archives, slowly, since it had forgotten its round trip | A long upload saves its round trip. The next start dials at that pace |
| 2 | Idle | |

**Why it sent things again.** The outbox's cursor is not synced for each batch, so a power cut sets it back. The gateway then asks who has those batches. Their holders were dark, so it sent them again, ahead of data that had no copy.

| Option | |
|---|---|
| Sync the cursor for each batch | One more fsync for each batch, on a card. Not built. |
| Save it sooner after a large batch | This was the rule, and it still lost the last seconds. It is gone. |
| **Read it from the store** | A gateway's store takes a batch only once that has three receipts, and is synced anyway. It costs nothing. |

What the mean killed gateway sent again fell from 72 kB to 5. The p99 wait went from 58.9 s to 56.4, and link bytes from 1.368 to 1.349. The quicker dials then gave 54.6 s and 1.348, and a fresh write's p99 fell from 15.0 s to 12.8. Each is one run on a busy machine.

Two things were wrong at first. A kill can leave a batch listed but not whole, and the outbox must keep that one. And a gateway that once ran with `--keep all` may have fetched a batch of its own that has fewer receipts, so its store was never trusted.
That rested on a note which earlier releases never wrote. A gateway now notes what its store has when it first starts without `--keep all`, and trusts only what comes later.

## What is left

- **A fresh write's p99 is 13 s,** and its target is 10. A restarted gateway gives dark archives 7.5 s to answer before it signs, and a shorter wait would weaken revocation. The workload also has a partition of 10 s.
- **Link bytes.** We estimate that most of the excess is gateways mending batches that only dark archives hold. That is wanted: those batches have no live copy.
