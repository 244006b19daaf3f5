# A09: one archive spent a gateway's monthly budget

**How it showed.** A hostile archive sent a visiting gateway messages that meant nothing, until the budget was gone.

**Cause.** A gateway read whatever it was sent.

**Fix.** Each connection has a tab (`peers/tab.rs`). Every frame goes on it, but for a reply that is awaited and a request for copies. What the publisher sends, and each welcome, takes some off.
At 256 KiB the gateway hangs up, counts `too_much`, and puts that archive at the back of its line. Roster records, and the batches of an earlier disk, have 10 MiB of their own, which starts again when the roster grows.

**Test.** `a_gateway_hangs_up_on_talk_that_only_spends_its_budget` found the connection still open. The script's liar now costs 283 kB, once.

**Cost.** None.

**Still open.** An archive can ask a gateway for its spare copies again and again, as if to mend itself. It can also spend the tab again on each connection, and that for records is larger than a small budget.

**Attacked.** An honest gateway with eight archives sent 20,000 small files and one of 20 MiB, heard of 150 new members, was wiped, and then
met eight wiped archives. After the wipes, neither its status nor its log showed a hang-up for too much talk.
