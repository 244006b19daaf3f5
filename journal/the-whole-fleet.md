# Reading the whole fleet

Status: current

The last row of 10,000 stations took a new laptop 266 s and 185 MB, and `ls --shallow`, which prints only the stations, 260 s and 226 MB.
The aims are 30 s and 40 MB, 5 s on a laptop that is running, and 2 s for the stations. [GROWTH.md](../docs/GROWTH.md#reading-the-whole-fleet) has today's figures.

## The last rows

| Cause | Change |
|---|---|
| All stations shared one scratch catalog. SQLite walks a temporary database's dirty pages at the end of each transaction, so the cost was quadratic, and under one lock. | Each 64 stations have their own, and eight such groups are read at once. |
| The first step back took 16 batches of each station, to save a round trip. | Beyond 256 stations it takes three. |
| Only 4,096 seeds were kept, so most capsules were fetched twice: for the names, and for the bytes. | There is room for the largest fleet. They last 30 s, as before. |
| Finding one station's machines went through the whole roster, once for each station. | It looks the name up. |
| `tail` called the roll for every station only to learn of new ones, and then again. | The first call names no station. |

The first four together gave 52 s and 65 MB, on a host with a load of 150. They were not timed apart.
We had not foreseen that files were opened one catalog at a time, so that small groups cost a round trip each. Sixteen catalogs are now asked together.
With that and the fifth it took 38 s, on a less busy host. We had guessed that the second roll call cost over 10 MB, but the bytes hardly moved.

Each file's last bytes then had a read of their own. Beyond 128 reads, a laptop lets 32 work at a time, so 2,000 stations spent 3.3 s in 60 round trips with the link nearly idle.
They now share a dozen pipelines, and that step takes 0.4 s.

**What is left.** A repeat fetches 2.56 kB for each station, which is the size of a capsule. Nearly half of that is its recovery seal, which no laptop can open. Leaving that out would save 12 MB each time, and needs a change of the protocol.
Each station also costs 2 to 3 ms of processor, with a flat profile, of which a quarter goes into filling catalogs.

**The aim of 5 s cannot be met behind 20 Mbit/s.** A laptop keeps no seed for more than 30 s, so that a thief gets none. Each station's seal has 1,168 bytes, and those alone take 4.7 s.
A librarian could publish each station's last rows in shared pages, but those would be as old as its last round. That was not built.

## The stations

A member gateway that has a run of objects has a file, unless something of it is retracted. Two archives' have-lists show that, and a laptop has those already. So such a station is listed with nothing fetched, and the others as before.
We first called the roll for all of them. That took 5.5 to 8.3 s and 8 to 16 MB, and proves only what is absent. The price is that this one listing no longer tells of a station's losses, which change none of its lines.

## A librarian unasked

An admin's laptop appoints itself when it has run for five minutes, is in touch, sees no librarian, and knows of 10,000 objects for each gateway. That is the record which `librarian appoint` signs, so readers need no new rule.
A laptop that has been dismissed stays so. Two may appoint themselves at the same moment, and then check each other. Having readers believe any admin's manifests was the other way. But then each would have to look in every admin's log, and nobody could opt out.

A first round over ten years took over 12 minutes of processor time. [Quick queries](quick-queries.md#a-librarians-first-round) says why, and what it takes now.
