# One collector of signatures

Status: current

**The problem.** Five parts ask several archives to sign something, wait, ask more, and count the answers: a visitor's challenge, a gateway's inquiry, a pledge,
the word that runs are announced, and an order's vouchers. Each kept its own sets of who was asked, who was pending and who had answered, and its own timer.

**What they share** is now `Collector`: those sets, choosing the best archives that are unasked, and the time after which they are late. Each part keeps its question,
its ranking and its patience, because those were tuned apart and protect different things.

One rule differed for no reason. Some asked an archive once, and some once on each connection. All that rank by the collector now do the second, so an archive that has restarted is
asked again. No message has changed.

**A wrong guess.** A review expected to save 700 lines. Those files are mostly the rules of their questions, and the bookkeeping was about 20 lines in each,
so the product is no shorter. The gain is that a sixth user need not write it again.

**The relay was left out.** Its partners are not only asked: they are pushed the batch, or collect it from a carrier, each with a timeout that leaves out queues,
and a round of receipts may be dropped and asked for again. A collector that could say all that would be the relay.
