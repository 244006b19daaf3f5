# Why the worst gateway got worse

Status: current

## The problem

`rough-storm`'s worst gateway had gone from about 5 times its floor to about 10, and `churn`'s was 4. Each is a live write on a fast link, whose floor is half a second.
The traces showed it waiting for receipts, at an archive with a line of 20 or 25 Mbit/s. So we logged each archive's line four times a second, and counted its control messages by kind.

## Roll calls

In 95 s of `churn`, with eight reads a second, archives sent 1,160 MB of answers to roll calls. Have-lists came to 390 MB, and the whole payload to 160.
One home server sent 96 MB of them. They go ahead of first copies, so 2 to 5 MB stood in its queues, its receipts took up to 11 s, and its peers hung up on it.

It fed itself. An archive that lags has old parts in its book. A call must learn every part that differs from its own, so it fetched those, and each call began afresh. The more an archive lagged, the more it had to send.
Roll calls are new since the better figures, so this is the regression, or part of it.

Now what a call has learnt is kept for later ones, and so are the parts that the caller's own book has had. That is sound because a book drops only what it covers. A change of the roster can end such a cover, so it empties the memory.

**That alone cured nothing:** the next run, on a busier machine, sent 1,390 MB. So we logged each request for a page. The book had grown to 1.2 MB, which is four pages. By the time that a call had the second, the parts of the first had changed again.
Calls chased the book for over a minute, with 35 parts still to learn, and reads had a p99 of 53 to 98 s.

A read needs each part only as it was at some time after its first question. So a long answer now counts as the answer to that question, and each part is learnt once. A call that gives is left as it was.
On a quiet machine, reads in `churn` then had a p99 of 7 to 8 s. We have no figure from that machine without it, and did not count the bytes again.

## Further copies

An archive puts off further copies for 20 s. Then it asked for a second's worth at once, on a line whose queue holds 70 ms. So packets were lost on every connection, and a receipt waited for TCP's timeout.
Gateways missed words too, and left healthy archives. This is not new, but it adds to the rest.

Now it asks for only a round trip and 50 ms, for as long as first copies arrive. These are single runs of `rough-storm` with a short history, on a very busy machine, before roll calls had their memory. The last two rows have [the head start](head-start.md).

| Asked ahead | Three receipts at the slow archives, from 20 to 40 s: p50 and p90, ms | Failovers from healthy archives | Link bytes | Converged, s |
|---|---|---|---|---|
| A second, in two runs | 1,100 and 3,000; 1,100 and 3,600 | 13, 15 | 1.184, 1.182 | 99, 98 |
| **A round trip and 50 ms** | 660 and 1,450 | 14 | 1.182 | 107 |
| 0.6 of that | 480 and 1,150 | 6 | 1.172 | 116 |
| Half of that | 400 and 950 | 5 | 1.171 | 123 |

Before the 20 s are over, the figures are 200 and 500 ms. So it is a trade: the line cannot be both full and prompt. We took the row that costs convergence least.

## Asking about a live write

The next archive had begun to ask all the others about a batch before it said that it lacked it, which took 0.3 to 1.5 s, or up to 2.6 floors. That was new too. [The write now goes again at once](head-start.md).

## A wrong guess

We took further copies for the whole cause, since the trouble began at just 20 s. Holding them back made `churn` no better, and only then did we count the control messages.

## What is left

`rough-storm`'s worst gateway is [back at 3.0 to 5.7](earlier-runs.md#storms-with-failures), in a build that has other changes too. We do not know what each cure gave.
In the last traced run, archives also sent each other 1,030 MB of pages of whole books.

A slow archive's uplink still has 700 to 950 kB in flight, where its path and its queue hold 530. It serves further copies that archives with twenty times its line also have.
