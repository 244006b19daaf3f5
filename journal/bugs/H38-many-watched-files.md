# H38: a gateway passes its 32 MiB

**How it showed.** A release peaked at 88 MB with 50,000 watched files, and at 35 MiB as it served two S3 uploads. A full roster took it just past 32.

**Cause.** Each watched file had a cursor of over 400 bytes in memory, and each scan built several more maps of all the files. Of the 35 MiB, 25 were code: Linux maps 64 kB or more around each page that runs, and keeps what only the start needed.
glibc kept the holes of large buffers, and nothing bounded the uploads at once. A trusted run took more memory than it weighed.

**Fix.** Beyond 1,024 files, the cursor of a quiet one rests on the disk (`watch/cursors/resting.rs`), and each scan takes up at most 512 others. A gateway unmaps its code before it opens its folder and once it has started,
and gives large blocks back at once. Uploads to its S3 take turns. Five crates are compiled for size.
Taking 2,048 files to a round, and boxing the records, had saved nothing. `MADV_RANDOM` does not stop the kernel mapping a page's neighbours.

| Peak of a release for x86-64, MiB | Before | After |
|---|---|---|
| At rest | 23 | 18 |
| S3, two clients | 35 | 26 |
| S3, 32 clients | not run | 30.5 |
| 50,000 watched files | 84 | 26 |
| A roster full of trusted runs | about 33 | 28 |

**Test.** `fifty_thousand_watched_files_fit_a_gateway` took 63 MiB without the fix, and `many_uploads_at_once_fit_a_gateway` 37, where each allows 12. Three tests of the tracker have resting cursors. All its others, and the histories,
passed once with every cursor allowed to rest. The full roster's tests now count all of a test build's own memory, and 20 MiB for a release's code.

**Cost.** A large folder takes one listing for each 512 files that are new, changed or due, and so after each start. What compiling for size and giving blocks back cost in speed was not measured.

**Attacked.** It had caused four new bugs, and each now has a test that failed.
- Trusted runs had been made to weigh more, so a roster that the release before allowed could be full, and take no removal. That is undone (`as_many_trusted_runs_as_the_release_before_allowed...`).
  A start no longer holds the roster's file beside its records. That left trusted runs 60 KiB over, and the test was made to count only 18 MiB for code. It counts 20 again. A record's runs now share its bytes,
  and are decoded when they are read (`roster/list.rs`), so that roster comes to 27.6 MiB.
- Two stalled uploads kept all others waiting, and a gateway served only 32 connections. It serves 128 again. A turn now ends after a second's wait for its client, or 8 MiB, and that upload goes on in less memory.
  None waits more than 20 s for one (`slow_uploads_and_idle_connections_keep_no_upload...`). A test build took 9 MiB of its own under 100 uploads at once.
- Of 4,000 logs that were rotated at once, most were sent again. A cursor now waits a scan for a file that was left (`a_crowd_of_logs_that_are_rotated_at_once...`).
- Of 4,000 that their logger deleted and began again in plain view, 2,976 warned of lost rows (`a_crowd_of_logs_that_their_logger_deletes...`).

The histories take `--many-cursors`. With 1 to 4 they found no row lost, doubled or out of order. A few in a thousand warn of lost rows where a file was replaced before the gateway had been through the whole folder once, which counts as out of its sight.
So none of those runs is among the tests.

**Second fix.** A name's versions are found a thousand at a time (`reader/version_pages.rs`), for `ls --versions` and for S3. `listing_a_names_versions_takes_no_memory_for_each_and_misses_none` is the script that showed 23 MiB, and allows 8.

**Its cost.** Each later page of S3's listing goes twice through the versions before it. A version that only repeats a later one is listed if over a thousand others lie between them.

**Attacked again.** Of a station's 2,250 versions from three lives, none was skipped or repeated by `ls --versions`, or by S3 at four sizes of page, even while more arrived. Twenty-five uploads of up to 9 MiB that each paused five times
read back whole, but for two that were cut off, which left nothing. Of 1,500 logs that were rotated at once, and again with a kill, every file read right.

**Third fix.** Each large upload that was slow still kept about 300 kB: a block to pack, a chunk to seal, and ciphertext. Now only an upload that has one of the two turns has any of those (`s3/turns.rs`).
The others put what their clients send in a spool on the disk, under a key that is only in memory, and ask for a turn once they have a mebibyte or all. An upload whose turn is wanted
spools its buffers too, as soon as it would wait for its client or has saved a mebibyte. So no turn waits for a client, and both timeouts are gone. A part is itself a spool, and needs no turn.
That left 125 kB for each connection, half of it in the buffers of `hyper`. A gateway now reads 8,000 bytes at a time, so that those never grow. A test build takes 9 MiB of its own with all 128 connections in use.

`a_hundred_slow_uploads_fit_a_gateway_and_read_back_whole` allows 12 MiB, and took 33 without the fix.

**Its cost.** While more than two uploads are under way, their bytes are written twice, though a spool is never synced, and each needs up to 1.5 MB more of the disk. A gateway makes four times as many reads
of its S3's sockets. Neither was timed.

**Attacked again.** Sixteen clients sent a real gateway about 3,000 objects, with sizes and pauses around each buffer's bounds, some in parts and some broken off. Meanwhile its card was filled and freed, or it was killed
and its spools were flipped, cut and zeroed. All that was confirmed read back right, nothing hung, and no spool was left or was seen to have plaintext. But spare copies did not make way for a spool: [H69](H69-parts-made-no-way.md).
