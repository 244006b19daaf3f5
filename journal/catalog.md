# The catalog is derived, checksummed and thrown away at the first doubt

Status: replaced in part by [reads that wait for less](reads-wait-for-less.md) and [the reader on the roll call](certain-reads.md), for how a read asks the archives

## The problem

An analyst must list 2 million objects by name and find any by id, on a laptop, while a storm is still
arriving. It may keep names, and no key. SQLite had been measured: 39 µs and 18 kB of writes for a row keyed
by hash, against 2.6 µs and 0.7 kB in producer order; and a flipped bit comes back as a wrong value.

## What was built

One table in order of full name, which starts with the producer's, so a batch lands in one stretch. The
last row of a name is its latest version, and a page of a listing is a seek for each name. Ids go in sorted
runs of 65,536 or so, which idle time merges 32 to one.

| 2 million objects, on a loaded machine, one run each | |
|---|---|
| Writing alone, names in the order saved | 4.8 s, 0.8 GB written, a file of 239 MB |
| Writing alone, random names | 11.0 s, 4.1 GB written, 274 MB |
| A fresh analyst, from `run` until `sync` returns (40 gateways, 3 archives) | 6.2 s, 8.6 s of CPU, 185 MiB |
| A page of 1,000 through S3, median and worst of 30 | 6.6 ms, 11.1 ms |
| `ls` of everything | 4.2 s |
| A read of 1 GiB | 3.3 s, 28 MiB |

The first two rows were taken before the index by id had checksums. Random names are the weak case: they
dirty pages all over their producer's stretch, and it will get worse once the table is far beyond the cache.

## Wrong guesses

- **That a checksum on each row was enough.** A test flipped a bit in a name, and `get` said "not found":
  the damaged row was never visited. A search that one bad key misleads ends beside that key, so every lookup
  now checks the rows on both sides too.
- **That an appended file ends with its part of greatest offset.** After a crash, a watcher may send bytes
  0 to 50 again, having sent 20 to 30 before. Parts are ordered by where they end.
- **That every wait for a seed could be patient.** Reads wait for the catalog, and the catalog could wait
  8 s for a capsule that only archives across a partition had. It now gives up early, lists those objects by
  id, and tries again beside the main loop. The p99 of reads in `revocation.toml`, at scale 0.2, was 5.2 s
  before this and a change to how silent archives are passed over, and 1.5 s after, in one run each.

## Reads

A read asks one archive, and then another as well each time that four times the usual wait has passed. A fixed
timeout would be too long for a frozen archive on a LAN, or would send every query twice on a slow link. An
archive that was overtaken is asked last for 30 s, and one that lied for 10 minutes.

A miss is believed only after a fresh sync. So "not found" costs a round trip, and a node that cannot make
one says that it is behind.
