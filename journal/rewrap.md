# The rewrap works on capsules, and the archives keep its to-do list

Status: replaced in part by [rewraps under shares](rewraps-under-shares.md), for how notes spread, by [a rewrap in year ten](rewrap-in-year-ten.md), for the lists and who leads, and by [rewraps only for readers](rewrap-only-for-readers.md), for which removals need one

## The problem

After a removal, whatever the stolen laptop could open must get a new wrap, so that the old one can be
erased. The design said to rewrap each object's key. But a producer's batch is never erased, and its access
records open with the capsule's seed. So the only thing that erasure takes away is the old seal of that
seed, and the seed is all that needs a new wrap.

## Options

Both were built and run on the same batches of 57, on one core of a shared machine, once
(`experiments/rewrap-per-key`). Times are in seconds.

| Records | In a capsule | Rewrap | Bytes a record | Leader | Each archive | Each checker |
|---|---|---|---|---|---|---|
| 500,346 | 1,197 | each key | 51.4 | 0.83 | 0.49 | 0.69 |
| | | **each capsule** | **0.2** | **0.06** | **0.02** | **0.001** |
| 500,004 | 57 | each key | 51.4 | 1.85 | 0.51 | 0.76 |
| | | **each capsule** | **4.3** | **1.27** | **0.49** | **0.02** |
| 20,000 | 4 | each key | 96.0 | 0.65 | 0.26 | 0.03 |
| | | each capsule | 61.2 | 0.64 | 0.26 | 0.01 |
| 20,000 | 1 | each key | 240.0 | 2.54 | 1.04 | 0.04 |
| | | each capsule | 245.0 | 2.56 | 1.04 | 0.04 |

Rewrapping each key would have met the target too. Capsules won on bytes, and on simplicity: a capsule commits to its seed, so
a check needs no label or body, and there is no second kind of page to reconcile.

The last two rows are the limit. Every offline `put` starts a chain of its own, so a gateway that never runs,
and saves one object at a time, pays 245 bytes a record under either design. The target of 64 needs four
objects to a capsule.

On real processes, 2 million objects in 482 capsules were rewrapped on three archives 0.3 s after `remove`,
and erased after 0.6 s. On `revocation.toml` at scale 0.2, on a machine with twice as much work as cores, every
archive had the rewrap 9.1 s and 4.1 s after the heal, in two runs; the second includes 2.1 s for the roster.

## Who keeps track

| | Why not, or why |
|---|---|
| Each analyst notes what it has done | It would believe that it had finished when the archive that it told died before passing it on. |
| A lease names the leader | Needs clocks, or agreement. |
| **Each archive lists its own exposed capsules** | The list is a pure function of its disk and its roster. A crash, a late backlog and a second removal need no code at all. |

Analysts wait their turn, half a second apart in the roster's order, and only while a list is not shrinking.
Two at once cost a duplicate note.

## How notes spread

Archives erase at different times, so their sets of notes never agree. Only *live* notes are reconciled:
envelopes for members, and members' rewraps under a usable generation. What is stale travels only beside a
capsule that has nothing else to open it, and so nothing erased comes back.

Notes have no producer or position, so have-lists do not fit. They sit under a hash tree that branches on
their ids, whose root is sent when it changes. One new note among 50,000 costs at most five branches and
the note, and an idle mesh sends nothing. `negentropy` would have done as well, but its vector storage is
sorted and sealed anew for each exchange. This was argued, not measured.

## The rules, as they were built

After a removal, an analyst rewraps each capsule's seed under the current generation, in the
background, with a deterministic wrap, in signed **notes** that name its roster heads: one a capsule, and not
one an object. Data is never touched, and gateways never hear of it. One analyst leads, and any other takes over. It resumes after
a crash, takes in backlog that arrives late, and serves several removals in one pass.

Then archives erase what a removed laptop could open: the seals to old generations, and older
rewraps. An archive does so only for capsules whose rewrap it has durably, after a grace period (a week
by default). What it erases must really leave its files, and comes back only with a batch that still
needs it; a new archive fills without it. An archive cannot tell a good rewrap from garbage, so
analysts check each other's; it first seals what it erases to the new generation, in a **reseal** that only members can open and that a new archive is given; and **the producer's page and the recovery seal are never erased**: no
stolen laptop can cost the dataset its keys.

## What it does not do

- A grace period is counted in time spent running, and saved 64 times in its course. Downtime lengthens it.
- Each analyst checks the rewraps on two archives, and remembers its place only in memory. After a restart
  during the grace period it fetches them again, at 245 bytes each.
- With `--retire-after 0s` there is no time to check. A garbage rewrap then needs the recovery phrase.
- An archive keeps an id in memory for each live rewrap, and reads through its capsules, in the background,
  after each start and removal.
- If the laptop that minted a generation is destroyed between sending its record and sending its envelopes,
  only the recovery phrase opens what is sealed to it. Any removal starts a new one.
