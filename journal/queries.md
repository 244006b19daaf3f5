# Queries

Status: current

**The problem.** DuckDB took 8.3 s for 3,984 small files through our S3, and no less the second time, where `rclone serve s3` took 2.3 s. Through fsspec it took 46 s. And while rows were arriving, about half of all queries failed.

## Files that grow

A client learns a file's size and ETag, and then reads ranges. s3fs sends the ETag back in `If-Match`. DuckDB sends nothing, and compares the ETag of each reply with the first.

| Option | Why it lost, or won |
|---|---|
| One ETag for a growing file, for every client | `If-None-Match` would then hide new rows. |
| Tell users to set `s3_version_id_pinning` | It is off by default, and the failure comes only now and then. |
| No ETag in DuckDB's ranges | It would then splice a file that is replaced, in silence. |
| An ETag made of the file's key and what is retracted | Two cards can go on with one key in two ways. |
| **`If-Match` gets the file as it was; DuckDB's ETag stays while the file is seen only to grow** | Chosen. The size is now in the ETag, so the first needs no state. The second remembers one version for each name, and forgetting it can only fail a query. |

## Speed

`testing/drivers/queries.py` measures it. The host had a load of about 100 on 32 cores throughout, so compare each figure only with rclone's beside it. Each pair is a first query and a second.

| After | S3 | Its laptop's processor | fsspec | rclone |
|---|---|---|---|---|
| Nothing | 5.8, 4.6 s | 8.9, 8.2 s | 46, 43 s, on another day | 2.3, 2.0 s |
| A relay for Python, a cache of ciphertext, and fewer waits in each read | 5.2, 4.3 s | 8.0, 7.1 s | 6.5, 5.6 s | 1.8, 1.5 s |
| Fetching ahead | 3.3, 2.4 s | 3.5, 2.8 s | 6.5, 5.2 s | 2.3, 2.0 s |
| DuckDB's own threads get a `BytesIO`, and not fsspec's file | 2.9, 2.6 s | 3.0, 2.7 s | 5.0, 4.4 s | 2.0, 1.8 s |

I expected the cache and the fewer waits to be enough for S3, and they gained a tenth. The waits were a pause of a millisecond between two queries to an archive, and two idle rounds of the indexer for each read. I did not measure those apart.
But the profile was then flat: 1.8 ms for each file, spread over a roll call, three queries of the catalog and a pipeline that is made for large reads. Only doing those once for many files could help.

**Fetching ahead.** The node remembers what a client has listed, and fetches the next files in lots of 64. A listing is often wider than the query, so each file that is read earns only twice its size in advance.

**How new an answer is.** A read promises every write that was announced before it began, and that takes a roll call. Sharing one for some milliseconds would break that for `put --wait` followed by a read.
So a file that was fetched ahead is given only once a new roll call shows the same runs. DuckDB through S3 is the exception, since it would refuse any version but its listing's.
Python cannot tell where DuckDB's query began, so there each file keeps its roll call.

**The relay.** Python could have spoken to the node's socket itself. It would then need its own copy of finding, unlocking and standing in for a node, and of Windows' pipes. So a `blindmesh relay` does that, and passes the node's frames on.
When it has held a stand-in it ends rather than let go and open another, since a process with threads cannot fork one.

**The cache** has ciphertext, in memory. Plaintext would save the unpacking, 3% of the profile, and would be open to whoever takes a sleeping laptop. A cache on the disk would help commands that run with no node, and is not built.

**What is left.** Two fifths of the laptop's time are now in the kernel, mostly in waking threads. DuckDB opens a connection for each file, and itself takes 4 s of processor for a query, against either server.
A Python file system that has everything in memory takes 1.0 to 1.4 s. Nothing was measured on a quiet host or a distant link, where fetching ahead should gain most.

## A long history

S3 listed whole stations because it asks whether any other part of a file has some time, which a manifest's widened part cannot say. The parts of a fold are in order of time, so it now walks back from the fold's end. My first version read the whole fold, which cost 0.5 MB for one `If-Unmodified-Since`.

An excerpt for each request would repeat a query's listing for each of its files. So the last few are kept for half a minute, and one is used again if a roll call shows the same runs under the same roster.

`get -r --follow` can go by excerpts too, but pays for a station's listing again at each arrival, where a laptop that has listed everything pays nothing. Passes over only the names that have arrived would be best,
but a move, a merge or a new card changes other names too. So it takes excerpts until they have cost as much as the whole listing would, and then lists. That is at most twice the better choice.
