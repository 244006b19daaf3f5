Status: current

# Object storage sits under the store, and "not found" needs a witness

## The problem

An archive grows by 6 TB a year. Its store is synchronous, and runs under the lock that every connection
shares, so it cannot wait for a network. And it treats missing bytes as rot: had an outage looked like that,
the archive would drop its history and fetch it all again. None of the options below was measured; they were
chosen by argument, and the result tested against `s3s-fs`.

## Options

| | Why not, or why |
|---|---|
| Mount the bucket as a file system | Reads block under the lock, and an outage comes back as `EIO`, which is what a bad sector gives. |
| Make the store asynchronous | Every gateway and the simulator would pay for what a few archives need. |
| Fetch a whole file back to serve it | 128 MiB for a one-byte audit, onto a disk that is short of room. |
| **A `Disk` that wraps the real one** | The store says which files are finished, and knows one more error, `Cold`. Blocks of 1 MiB are fetched into at most 64 MiB of memory. |

A stub for each moved file lets a node start with no network. Listing the bucket would need none, but an
archive could then not start during an outage.

The capsules stay local, because reader seals must be erasable. So the bucket alone opens nothing, and is no
backup of its archive: the other archives are.

## What would have gone wrong

- A mistyped prefix answers "not found" for everything. That answer now counts only if a landmark object
  beside the data can be read at that moment, and nothing is uploaded to a place without the landmark.
- A repaired large file takes the path of the rotten one. If that was being uploaded, the mover would have
  removed the good copy. It now removes a file only if nothing has replaced it since the move began.
- The engine skipped batches that it could not read when a gateway asked what it had published, and so would
  have said "nothing" of a cold one. It now says that it is behind.
- The first prefix was the archive's whole id. Multipart uploads to `s3s-fs` then failed with a 500, and worked
  with 16 digits; it seems to make a file name of the key.

## What is left

Throughput against a distant bucket is unmeasured, and so is any server but `s3s-fs`. Objects that a wiped
archive leaves in its bucket are neither used again nor deleted. Up to 16 segments that have moved can keep
their local space for as long as the store has them open.

## A bucket that refuses

A Garage over its quota takes all the parts of a file, and refuses at the end. Only local errors backed off, so one file of 20 MB cost 721 MB in 40 s.
A back-off for each file would not do, since a queue of a thousand files then makes a thousand first tries. The pause is for the whole queue, and grows fourfold, to an hour. An outage is
told from a refusal by the small object beside the data, which is asked for before each upload, so a bucket that comes back is not kept waiting.

`object_store` has no `Retry-After`, so its HTTP client is wrapped. During a pause a request fails at once. Waiting inside the request would have been taken for a silent bucket after 30 s.

Unfinished uploads could be listed and aborted at each start, but `object_store` cannot list them, and it would take another right. The upload's id is noted in `cold/unfinished` instead, which also
covers a crash. An archive that is never started again leaves at most one upload.

## Reading a file back before it goes

The first form deleted a local file once a HEAD showed its size. A tester found stores that take uploads and fail the ranged GET on which every read depends, such as `rclone serve s3` 1.73. With three such archives a confirmed file was unreadable.
Where the HEAD lagged behind a cache, a file of 5 MB was uploaded each second, and cost 150 MB.

| Option | Why not, or why |
|---|---|
| Read one range back | It finds that store, but not one that garbles the middle of a file. |
| **Read it all back, and compare** | It costs one download of each file, where the scrub makes 52 a year. The comparison existed already, for a file that the bucket has in a longer form. Only its result, a `ReadBack`, can delete a file. |
| Remember each upload that has yet to show, and go on to the next | It needs a state for each file, and would send a whole disk to a bucket that never gives any back. |
| **Wait for that one, for 75 s, and then count it as a refusal** | It needs no new state. The 5 MB are now sent once. A bucket that lags by 30 s takes only two files a minute. |

The landmark is now read with a ranged GET too, so a store that fails all of those raises the alert before any data is sent. Reading back keeps to the rate limit, so a move under one takes twice as long. No radio byte changes.
