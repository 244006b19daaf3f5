# A copy that takes minutes

Status: current

## The problem

An object of 4.3 GB reached one archive twice and a slow one three times, `put --wait` went on waiting, and a healthy archive was
said to have failed its audits. `testing/sim/src/long_copies.rs` shows the first two with 16 MiB and a line of 80 kB/s.

A trace of its messages had four senders for one object. Each followed a sensible rule, and none knew of the others:

1. The first archive's relay.
2. The receiver's own fetch, once it had left the object to the relay for 30 s.
3. The relay of the next archive, after the gateway had tired of waiting for receipts.
4. The gateway itself, from the start, when it came to the slow archive.

Its receipt came only when a *relayed* copy ended, however long it had had the object from a fetch.

## What was tried

| | Most that one archive was sent, over the object's size: one slow receiver; one slow sender; five slow senders | Longest that three had it unreported |
|---|---|---|
| As it was | 3.2; 2.2; 6.3 | 67 s |
| Send at once, and have the receiver decline a duplicate | 1.7; 2.0; 1.4 | 25 s |
| **Propose first. A relay takes over, and the rest are declined** | 1.07; 1.06; 1.06, of which 0.05 is packets' headers | 1 s |

Declining after the fact wastes a socket's buffer at each try, and there is a try every ten seconds. It also left an object with its
slow sender for three minutes while a fast one was turned away. Both rows also had the gateway forward its second upload to a standby that
had the whole object, which was most of what was left, and was mended with the last.

A proposal costs a round trip between archives, so objects of up to 1 MiB go unasked. Waiting for whichever copy came first, with no
bound, would be simpler. But bytes are unchecked until the last, so one hostile archive could then keep an object from all the others.

## The accusation

A request that was withdrawn as late counted as one empty answer for each 5 s of silence, and ten discount an archive. So one wait of 45 s was enough,
whether it was the archive's queue or our own stalled disk. The run with 4.3 GB was not traced, so which of the two it met is not known. Both are now tests.

A longer limit would only move the fault to a slower line. Lateness now leads to a question instead: show the signed batch. That is a short message, which
does not wait in the queue, and a made-up claim has no answer to it. No question times out by our clock. It counts as ignored once the
archive has answered a ping that was sent ten seconds later, on the same ordered connection.

The price: an archive that has a batch, and leaves every request for it unanswered, is asked last but is not discounted. It could already do that by sending a byte now and then.

## A third copy that nobody asked to sign

With five slow archives, three had the object for 18 s before its gateway was told. One had fetched it from a partner, while the relay waited for a push to another.
A relay now asks any archive that claims the batch, however many pushes are pending. That alone sent one archive the object 1.9 times, since the push was then withdrawn,
and a fetch began it again. So a push of more than 1 MiB that is on time is left to finish.
