# Witnesses: a gateway hears from every archive in turn

**The problem.** A gateway wanted the signed roster heads of three archives, and its own archive chose which. A thief
with an admin's key admitted three archives, with keys ground so that the gateway preferred them. They answered for
each other. After the laptop and all three had been removed, the gateway went on publishing to the thief, across
restarts, with honest archives in easy reach.

## The options

| | Bound | Cost of a sync |
|---|---|---|
| Salt the ranking with a secret of the gateway's | None: the thief admits a thousand archives, and is first by chance. And archives could no longer work out the standby | 0 |
| Prefer senior archives, or those of different admins | None if the founder's key is stolen, or a record is backdated | 0 |
| Dial one more archive, at random | Only likely, and as weak as the thief's share is large | a handshake, about 2.5 kB |
| Have every archive answer, every time | One sync | 30 answers, about 2.2 kB |
| **Name a sixth of the archives; dial those whose answer does not come** | Six syncs, for any set of archives | 6 answers, about 0.5 kB |

Only the last was built. The others' costs are arithmetic.

An archive keeps the slot that this gateway first gave it, so no later record can make it miss a turn. A turn ends only
when each witness was heard or dialled, `sync` waits for that, and the turn is kept on disk. So a gateway that runs only
to sync gets there too. Answers lost the nonce, the full key and the heads, which the gateway knows, and an archive's
welcome now counts as its own. Six of the new answers are about as long as three of the old.

Measured on packet links, an idle gateway that reconnects for each of 24 syncs spent 72.5 kB a day (`trickle.toml`),
where the first version had measured 66; after later savings, 63.7 (`storm.toml` without its history). A dark witness costs a few SYNs, and one that is alive and is not passed on a handshake.

## What went wrong

- The first build named the witnesses in a visit that went into a dead connection, and not again in the next session. So
  they were all dialled: 12 kB a sync, and 258 kB a day. No test noticed; the lab's figure did.
- Witnesses are asked through a session. Thousands of archives that never answer would keep a gateway from having one,
  if they came first. Beyond its first three choices a gateway now dials in random order.

**Left.** A thief can still raise a gateway's bill, by admitting archives, until it is removed.
