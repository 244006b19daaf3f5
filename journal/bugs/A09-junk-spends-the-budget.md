# A09: one archive spent a gateway's monthly budget

**How it showed.** A hostile archive sent a visiting gateway messages that meant nothing, until the budget was gone.

**Cause.** A gateway read whatever it was sent.

**Fix.** Each connection has a tab (`peers/tab.rs`). Every frame goes on it, but for a reply that is awaited and a request for copies. What the publisher sends, and each welcome, takes some off.
At 256 KiB the gateway hangs up, counts `too_much`, and puts that archive at the back of its line. Roster records, and the batches of an earlier disk, have 10 MiB of their own, which starts again when the roster grows.

**Test.** `a_gateway_hangs_up_on_talk_that_only_spends_its_budget` found the connection still open. The script's liar now costs 283 kB, once.

**Cost.** None.

**Fix, across connections.** An archive could still ask for spare copies without end, and had a fresh tab on each connection. The tab is now the archive's, is saved, and ends with the month.
Records, with those that it makes us send, have a sixteenth of the budget, and so have an earlier disk's batches. Spare copies, and uploads that it says that it has lost, have an eighth.
An archive that has overdrawn is the last choice, after a restart too, and gets 40 KiB on a connection, which is room to tell of a removal. So that honest archives are never shut out,
the third that asks for more copies than its share has no limit, and once three are shunned all start afresh with twice as much.

**Test.** `an_archive_gets_only_its_share_of_spare_copies_until_the_next_month` was sent 400 MB of a budget of 5, and
`useless_talk_and_records_count_against_an_archive_across_connections_and_restarts` spent 2.6 MB. `archives_that_have_all_lost_more_than_their_shares_are_mended_all_the_same` guards the honest case.

**Cost.** Mending that takes more than an eighth of the budget (64 MiB without one) can send that much twice in vain, and waits for the next month if no other archive is in reach.
One small file, `tabs`. A shunned archive is still called in its turn as a witness, and each call can cost the handshake, the 40 KiB, and whatever TCP has in flight.

**Attacked.** An honest gateway with eight archives sent 20,000 small files and one of 20 MiB, heard of 150 new members, was wiped, and then
met eight wiped archives. After the wipes, neither its status nor its log showed a hang-up for too much talk.

**Attacked again.** The script finds all well. Shunning only moves an archive to the back of the line, and cuts a long frame of its own as a witness, so reading the code showed no way in which it keeps a removal from a gateway. That was not tried on real processes.
