# Whatever a scan has seen is kept, or its loss is told

Status: current

**The problem.** A scan may leave bytes for later: an unended row, a file that may be half written, or a state that the packer has no time for. Each case had its own rule for what to keep meanwhile, and testers found seven holes between them in plain use. All were silent, and `sync` exited 0.

**The decision.** It has three parts.

1. **Leave less.** A rewritten file is put off only if it shows no row of its own. A declared log's files are taken at the first scan that finds them closed, and are never skipped for a backlog.
2. **Keep what is left, in one store.** `kept.rs` has each log's *remnant*: its bytes from the end of what is saved. Scans, the kernel's notifications and compressed copies all use it. It copies nothing twice, has 1 MiB of memory, and spools the rest. A remnant goes when its bytes are taken, and not when a look merely plans that.
3. **Tell of the rest, in one place.** When a cursor's file is taken to have gone, `tell_of_missed` asks whether a look saw bytes that nothing has any more. That raises `watch_unsaved`, and fails `sync`, `close` and `export`, for a day or until a restart.

| Option | Verdict |
|---|---|
| Save an unended row at once, marked as half a row | Every logger with a buffer would have reads end in half a number, and pay for a second part at each flush. |
| Copy a file that is put off, and give the copy a cursor later | It needs a second way into every rule for moves and folds. Putting less off needed none, and no older test objected. |
| Scan at each notification | Each row would be a part, with its own flushes, and two scans a moment apart would call any file still. A glance only copies. |
| Fail only the first command after a loss | A `sync` from cron, or one that timed out, would use the failure up. |
| Fail commands for a skipped version of a file that is no log | It was built. Three older scripts empty a recording while it is packed, and then need `sync` to succeed. It is only an alert. |

## Wrong guesses

- Any bytes that were on offer at a crash were first called lost if their file had gone. Most had been saved, and an older test caught the false alarm. A cursor now says whether they waited for the packer.
- The model found three more faults in the first version. A file of a header and an unended row "moved" to any new file with that header, after a restart, and its row was lost in silence. A header "moved" to a hard link that had been left alone. And a declared file of one reading was called "rewritten each time before it can be read", though every reading was saved.

## A spool that outlasts a restart

**It was not built,** so remnants and spooled rows are lost if their log is begun again while the gateway is down. The loss is told.

| Way | Why not |
|---|---|
| Keep the spool's key on the card | A thief would read rows that the logger has truncated. |
| Save spooled rows at once, packed fast | The gateway cannot open them again to pack them well, so every large burst would cost the radio more. |
| Pack fast only as the node stops | It does nothing for a power cut, and a gateway that stops each night would pay for its backlog each night. |
| Seal a fast copy to the readers beside the outbox, and move it in if the rows have gone | This would work. Each copy needs a capsule, and a place in the order of the card's lives, and both are given only by saving to the outbox. It is the next thing to try. |

## Waits across boots

A file is finished after an hour of stillness, which a gateway with short boots never counted. The watcher now adds up its uptime in a file of eight bytes, and a cursor notes the uptime at which its file got its stamp. Keeping each file's own sum would rewrite every cursor as time passes. The file's own times need a right clock, on the gateway and the logger alike.

## The model

`blindmesh-histories --seen` has loggers that give the gateway one, two or four scans for each thing. They overwrite tables with and without a last line ending, single readings and binary bursts. They also delete files of one row, fill in a preallocated log, keep a hard link, and truncate a log just after the kernel has told of its rows. With `--spool` the packer falls behind. Every reading must be listed once, and only a kill with an alert excuses a loss. It has no second card, no full card and no short boots.

With the earlier watcher put back, each of 50 seeds drops a reading, with `--spool` and without. That watcher hears of no writes, and the failures were not sorted by cause. With the present one, 500 new seeds of each kind pass.
