# W211: from a gateway's ninth wiped card on, reads warned of unsent files

**How it showed.** A tester wiped a card again and again, and had `put --wait` confirm a small and a bulky file on each. After the ninth, each wipe added one to the objects that reads called unsent. Nothing was missing.

**Cause.** After eight eras, a disk takes itself for an image that is put back at every boot, and shifts its logs to follow the last boot's. The normal log does so only if that boot had the same outbox.
A new bulky log did so always, since an image may lack that outbox. So wiped cards kept their normal logs apart, and shared one bulky log.
A reader gives a log to the disk whose ordinals its last batch has. The earlier cards then had ordinals that none of their logs accounted for, which is just how a dead card's backlog looks.

| Option | |
|---|---|
| The reader searches a shared log for each card's stretch | It would mend stored data too. But a lazy laptop would have to fetch batches from the middle of the log. |
| The reader counts a shared log towards every card | True warnings would go too. |
| **A log goes on only from one that has its disk's ordinals** | Chosen. An image still leaves one run. A wiped card leaves one for each log, as its first eight did. |

The same holds when archives say that a gateway has too many runs. A gateway that hears so by courier picks among several runs, and its other logs now follow the normal log's choice.
If its file shows no such run, it joins any, since a false warning is better than being refused.

**Test.** `photographs_that_were_confirmed_are_not_called_unsent_however_often_the_card_is_wiped` warned of three objects without the fix.

**Limits.** Logs that an earlier build has joined go on warning until a `write-off`.
