# Announcements and roll calls

Status: replaced in part by [sharing work among writes](sharing-among-writes.md), for the rounds that confirm a write

**The problem.** A write reached three archives, so a read had to hear all but two. Three dead archives of thirty stopped S3, and so did one dead
and two restarted. An archive's "I have nothing newer" rested on a proof of having fetched every body from all but one of the others, which took
3,455 lines and had bred 64 bugs. [The model](../experiments/model/quorum_model.py) showed that overlapping quorums would do. This page is about
the choices that the model left open. Unless a figure is given, an option was argued and not measured.

## How an announcement is made

1. **Add the run's start to each receipt.** No further round trip. But the gateway checks receipts, so the start would cross its radio three
   times a batch, and every batch would cost a second signature if it did not. It also covers only the first archive: a holder that
   takes over, repair and an upgrade would each need a second mechanism.
2. **A separate exchange of pledges, after the third receipt** (chosen). It costs one round trip between archives, and receipts are untouched.
   One mechanism serves every case, and it coalesces: a producer is announced at once, and then at most twice a second.

The first build announced twice a second whatever the line, had every holder step in after a random two to four seconds, and compared books every ten.
In the simulator's storm on 20 archives of 2 Mbit/s, that was 8.1 MB beside 160 MB of bodies, and broke the test's bound on waste. Comparisons were 3.0 MB of it:
they fetched what was already on its way. So the gap now grows on a thin line, holders take turns, and archives that are all connected compare only every five minutes.

Each signer states its own start, and the run begins at the greatest. A liar can so shorten an announcement, and cannot lengthen one.

## When one replaces another

Positions are not enough, since a log can fork. The design said that predecessors' hashes link the two. But with coalescing, an archive sees the heads of batches 5 and
9, and nothing between. One that holds the batches can walk the chain. One with no room, or one that keeps only a share, cannot, and its book
would grow for ever. So the three also sign up to four earlier tips that the chain *passes*. An archive that missed the announcement in between
keeps both until it has the batches. That is safe, and is still a slow leak on an archive that never gets them: one announcement for each
producer that wrote during each of its outages.

A pass counts only while all three signers are members. Three keys of removed archives are easier to come by than three live ones.

## How two books are compared

1. **Each archive sends its announcements.** 30 archives and 420 gateways make 8 MB for one listing.
2. **A cursor into each archive's changes.** Every announcement then reaches an archive once from each of the others, and a command with no node has no cursor.
3. **Digests of parts** (chosen). A part is one station, or about eight. An archive sends 3 kB unasked, which answers a read of one station in one
   round trip. Beyond that, one archive is asked for pages, and the others count as soon as their digests match what has come.

My first plan was to ask again until the digests agreed. That never ends if the other archive is *behind*, since its part stays different however often
we take it. So a call remembers the digests that it has learnt, and names those when it asks for the next page. For the same reason, "it has
stored my gift" cannot be read off digests: the other may have replaced our announcement by a link that only its own batches show. So it says
that it has kept the gift, and signs the whole call if that was passed on.

**Two holes in my first build,** both found by reading it again. A digest leaves out who signed, and a caller ignored announcements by strangers.
So a liar could send the right runs under worthless signers, and the honest archives that named the same digest then counted as heard. And a liar that
was asked for a page could keep the others waiting by never ending it. Now such a page counts for nothing, and after a second two archives are asked.

## What a round is

The model asks in strict rounds, and starts again if the second round's answers are not from the first round's archives. On a real network the fastest
sixteen differ from round to round. So a round ends at a *cut*, only those that answered before it are asked again, and late answers earn a
further cut. An archive that freezes between the rounds then costs 50 ms and not a timeout.

**A hole that the model did not find.** The model keeps a round's answers when it learns of a completion in the middle of it. But an archive of
the new list may have answered before anything was handed over to it, and once the old list is retired, nothing else is asked. So a call
starts again whenever the live lists change.

## Where the book is stored

The store's small files are replaced whole, which would be 13 MB for each change at 10,000 gateways. Entries in the segments would put announcements
in the cold store, and behind a full disk. So the book is a log of its own, which is written afresh at each start and once it is mostly
history. It has its own fsync: every two seconds, or at once if somebody waits.

## What a publisher names

A checker can tell that a run is announced only if one announcement covers it, or if it has the batches. After a failover, no three archives have the
whole run for a while. So the publisher cuts its runs wherever the three signers of its receipts change. Each piece then has three holders from the start.

It saves those runs at a clean stop. After a crash, the last batch that landed stands for the rest, which is a gap: an earlier batch of that
boot is not checked by name. A run that is lost before it is announced would make every `sync` exit 3, so `write-off` on the publisher clears them.

## What was deleted

Wholeness and its four footings, the lacks that archives passed on for each other, and the rule that a new archive signs nothing until it is established.
A liar's invented lack or claim now holds nothing up, since only three pledges make a reader, or an archive that is catching up, wait.

## What the whole suite found

- **A busy go-between kept a call waiting for nine minutes.** Whatever it sent earned time, as if that were the answer of the mute archive behind it. Only the go-between can tell the two apart, so it now says when none will come.
- **A mesh of one or two archives announces nothing,** and its certain reads said "not found" of what it held. There a read also takes what the archives claim.
- **The last of three archives gave no keys after a restart,** since it may have missed a removal. That broke the promise that data outlives any two losses. It now answers an admin, who could force the other two out anyway.
- **Six is the weakest size.** With two dark, one more restart leaves three sure archives where four are needed, and four steady ones where five are. Seven can stand that.

## The rules, as they were built

An **announcement** is a batch's signed head with three **pledges**. In a pledge, an archive signs that it durably holds the run which
ends with that batch, from a position that it states. The first archive collects the pledges after the third receipt, and sends
the announcement to every archive. That takes under a second for a write that is waited for, for the end of an upload, and for a write that comes 2.5 s or more after the last.
A producer that writes more often is announced every 8 s, and within 2.5 s of its last write. Among five archives or fewer, that is twice a second. If the first archive fails, another holder does so a few seconds later. That also covers
copies made by repair, and data from before an upgrade. A batch with fewer than three copies is never announced, since it would look like
one whose holders are dark.

Each archive keeps all announcements in its **book**, which it can do with no room for bodies. A later announcement replaces an earlier
one only if it spans that one's positions and hashes link their tips. So both sides of a fork stay, and so does a run that is lost.

We assume that at most one archive lies, and that at most two at a time either lie or have lost data and not yet caught up. A snapshot
that its archive has not noticed counts as a lie.

An archive draws a **start number** when it starts, finds rot, stands still for a minute or has its clock put forward. It is then
**unsure** until it has made a certain read and stored the result. That takes no bodies, and no archive that is dark.

In a **roll call**, a laptop or an archive puts a fresh nonce to every archive of the list. Each answers with its start number, whether it
is sure, and what its book has beyond the caller's. Books that agree cost only a digest. An archive that cannot be dialled is asked through
another, and signs its answer. An archive is **steady** if it answers two rounds with one start number, and the second round began after the first had
ended. One round would not do, since archives could forget and catch up in turn while it lasted.

A gateway has one connection, and cannot call the roll. When a user waits, it names its runs to its archive. That archive and two others each
have a quorum store the announcements, and sign that they did. One of any three is honest. If they cannot, the data is replicated but readers
may not see it yet. Archives compare books when they meet again, so it shows once a split has healed.

## Open: confirming old runs under shares (2027-01-08)

With three copies and ten live archives, a gateway wrote without waiting, one keeper restarted, and then the keepers filled and others took over.
`sync` then exited 3 in three runs of five. One cause was mended: a gateway never asked an archive that had said that it had no room.

The other was found by reading the code. A gateway names all its unconfirmed runs in one `AwaitAnnounced`, and each of three signers must see that
each run is covered. `Announcement::covers` links an inner tip to the announced one only through the signer's own store, and with shares no three archives
need hold every stretch. The same probably explains why the first `put --wait` takes 5.8 s with one keeper dark, and 8.1 s with three.

| Way out | Needs | Why not, or why |
|---|---|---|
| The gateway asks each run's holders | Three signatures a run on the radio | Radio |
| Three holders pledge that the chain passes the tip, as `links.rs` has them do | Three live archives with both tips | One dark holder stops it at three copies, and sleepers are not repaired for a day |
| Announce the run afresh | Three live holders of all of it | The same |
| **The gateway says which of its runs follow each other** | 34 bytes for each such run, and no holder at all | It was throwing that fact away. A lie harms only itself, since the answer goes to nobody else. The bases are signed, or its first archive could invent one |
| **The signer walks the batches back from the announced tip** | Any one holder, and a round trip for 1,024 batches | Hashes need no trust. It is for what the gateway cannot know: an announcement that has gone beyond its runs, or ends inside one |

Both of the last two are built (`quorum/ancestry.rs`). I meant to build only the walk. But the usual case is a gateway that has not waited for a month, and that would have been a walk of 100,000 batches on each of three signers.
A walk that outlasts one wait is kept for ten minutes, so the next wait goes on from there.

## Rests between comparisons of a small book

Archives rested between comparisons for 10 s for each *whole* 256 KiB of the book. So a book of under about 450 producers had no rests at all, and an archive that came back in a storm
compared books with every other at once, and they with it. The rest is now in proportion to the book's size.

In one run of `churn` before and one after, answers to roll calls fell from 568 MB to 442, and their pages from 379 MB to 277. The later build had other changes too.
We did not find out which calls the remaining pages answer.
