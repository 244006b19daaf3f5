# Free room

Status: current

## The problem

A gateway keeps copies of what is replicated until 64 MiB of its card are free, so every card comes to look full. Only a save had those copies make way. Four other writers asked the system what was free, or did not ask:

| Writer | What it did | Bug |
|---|---|---|
| The watcher's spool | It took half of the 64 MiB, and rows were lost at a rotation. | [helm10](bugs/helm10-spare-copies-starve-the-spool-and-rows-are-lost.md) |
| A release, and a sent file | They took a quarter, which is less than any program. | [helm9](bugs/helm9-spare-copies-make-a-gateway-refuse-upgrades.md) |
| A database's snapshot, and a large save | They wrote until the card had no byte left, again at each scan. | [card49](bugs/card49-file-too-large-for-the-card-fills-it-at-each-scan.md) |

## The choice

`Room` (`node/src/room.rs`) answers both questions for all of them. `free_bytes` is what the system has free, and the spare copies on that disk, less the logger's part. `make_way` drops copies, and fails if the write would still take that part.

The logger's part is a thirty-second of the card, and at most 16 MiB. An object of up to 64 KiB may take it, since rows are what the card is for, and they are a fraction of what the logger writes itself.

| Option | Why not |
|---|---|
| Keep fewer spare copies, such as half of the card. | It only moves the size at which each writer fails, and the copies are what mends a loss at the archives. |
| Keep the logger's part only if a watched folder is on the same disk. | A logger that uses `put` or S3 has no watched folder, and asking where a folder is can hang with its card. |
| A fixed 16 MiB. | A small disk would then take no picture at all. |
| Refuse a file that is larger than the free room, before it is packed. | A table packs to a tenth, and a delta to almost nothing. Only writing it tells. |

None of these was timed. The choice costs a `statvfs` for each object of 64 to 256 KiB, and up to 16 MiB of backlog on a full card.

Copies that may not go, which are the last of something that the archives have lost, do not count as free. Parity does not count either, though it too makes way for a save.
