# Waiting for receipts in the national storm

## The question

In [the national storm](national-storm.md), the slowest 1% waited 6 s for receipts. What keeps the archives so long?

We tried one machine first. With 36 archives, 4,000 producers and 900 gateways, each rented archive has as many visitors as in the target. The p99 was 1.18 times its floor, and receipts took 1.3 s.
So the cause grows with the number of archives. With 120 of them, each got a sixth of a core, and most objects were never replicated. That run says nothing of the protocol.

Only more machines can say where a rented archive's time goes among 120, and what the final code then achieves.
