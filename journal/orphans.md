# Orphans

Status: replaced by [receipts that cover bases](receipts-cover-bases.md)

The gateway has since come to [ask about its bases](safe-deltas.md) too.

## The problem

An *orphan* is a [delta](deltas.md) that cannot be read by name, because its base is lost or retracted. A tester rotted every copy of a base. The gateway went on saving deltas, and `put --wait` confirmed each, until an admin wrote the loss off.
Another retracted a bad version and put a correction from a gateway that had not synced. That was confirmed too, and hidden. And a watched copy of a retracted file was never sent again, since sixteen photographs had crowded out its memo.

## Hearing of a loss

Only the last was built.

| | |
|---|---|
| The batch names its base, and an archive signs only if it has that | It is exact, even for `events`. But archives would learn which objects are versions of one file, and under shares a signer need not have the base. |
| The gateway asks for its bases at each visit | The same leak, and bytes at every visit for something that almost never happens. |
| **The welcome says what is gone** | Chosen. It costs nothing until there is a loss. `put --wait` and `sync` already end with a visit. |

Gone means that the archive listed it, held it or has its announcement, and that nobody claims it. A dark archive's claim counts, or each outage would send databases whole. The gateway believes that only once it has stopped mending the loss from its own copy.
The archive gives one range for each log, so a second loss has the files between the two sent whole once more than they need be.

We first meant to save again every remembered file in that range. One lying archive could then have a gateway send 400 files at each visit. So only deltas are saved again: they then go whole, and the next lie costs nothing until the file changes.

The first try did not make the file readable. Saved again, it ended with the same mark, so readers had two equal ways to that mark and took the older, through the lost base. It now gets a new mark.

A test then failed about one run in ten: `sync` had confirmed an orphan. We blamed a mending that ended its session early, and the logs showed none. A stand-in goes online before it is asked to sync, so the delta had left before the sync noted what it was to send. A sync now answers for all since the last one.

An archive's claims do not outlast its restart. It first kept silent only while three archives were unheard, since there are three signers. But with one signer wiped, two are enough to hide every copy.
It now calls nothing gone that it never held while any archive is unheard. In a mesh that is never all up, a restarted archive so reports only what it has lost itself.
If no archive that the gateway visits reports a loss, `put --wait`, `sync` and `events` go on confirming deltas that rest on it, and a read of that file fails or warns. A `write-off` ends that.

## What `events` says

`events` went on calling an orphan replicated, since receipts come before the visit that would show the loss, and the outbox named only a delta's unsent bases.

| | |
|---|---|
| Ask the memos, as `sync` does | They have only each file's latest chain, and a backlog has passed over most of its versions. |
| Tell of no delta that was saved before news of any loss | Sound deltas would never be told of either, after every restart. |
| Record the first and the last base | A photograph that is lost between them would silence a sound file for ever. |
| **Record every base in the outbox** | Chosen. It costs the card 8 bytes a base, at most 64 of them, and no radio. |

A session can last an hour between two visits, so a delta also waits for the welcome to a visit that follows its receipts. That visit is made only while someone follows the events. A delta whose base the gateway is mending waits for the outcome.

## Retractions

We built the simplest cure first: a retraction hides only what it names, and a delta is rebuilt from a retracted base. That deleted a warning, `spared` ids and the resending, and both of the tester's scripts then read every file.
It was taken out again, because the design promised that a delta is retracted with its base, whose bytes it has. [It has since come back](retract-what-is-named.md), and the rest of this section is history.

So the rule stays, and each way to be surprised by it is closed:

- `retract` names what rests on its target before it signs, and `--keep-later` spares that. This lists the gateway's whole log, which a retraction did not need before.
- `put --wait` confirms no orphan. It reads a single file again by itself. It cannot do so for a pipe, and for several files it has printed lines already.
- A delta whose memo is crowded out leaves a *stub*, with its chain and no hashes. The watcher's cursor would be the natural place, but a chain has up to 65 ids and a cursor 512 bytes.

## The memo of a file that was put

It should go with its file, but the gateway is not told when that is.

| | |
|---|---|
| Remember the path, and look for it | A pipe and S3 have none, and the service may not see the user's folder. Worse, `sqlite3 .backup`, `put`, `rm` is the usual way to put a database, and would always go whole. |
| **Forget it when it has not been put for eight days** | Chosen. A weekly file still goes as a delta. Until then the memo opens only for someone who has a whole window of the file. |
