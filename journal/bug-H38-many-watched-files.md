# H38: a gateway passes its 32 MiB

**How it showed.** A release peaked at 88 MB with 50,000 watched files, and at 35 MiB as it served two S3 uploads. A full roster took it just past 32.

**Cause.** Each watched file had a cursor of over 400 bytes in memory, and each scan built several more maps of all the files. Of the 35 MiB, 25 were code: Linux maps 64 kB or more around each page that runs, and keeps what only the start needed.
glibc kept the holes of large buffers, and nothing bounded the uploads at once. A trusted run took more memory than it weighed.

**Fix.** Beyond 1,024 files, the cursor of a quiet one rests on the disk (`watch/cursors/resting.rs`), and each scan takes up at most 512 others. A gateway unmaps its code before it opens its folder and once it has started,
and gives large blocks back at once. It serves 32 S3 connections, and two uploads at a time. Five crates are compiled for size. A trusted run weighs 32 bytes more.
Taking 2,048 files to a round, and boxing the records, had saved nothing. `MADV_RANDOM` does not stop the kernel mapping a page's neighbours.

| Peak of a release for x86-64, MiB | Before | After |
|---|---|---|
| At rest | 23 | 18 |
| S3, two clients | 35 | 26 |
| S3, 32 clients | not run | NN |
| 50,000 watched files | 84 | 26 |
| A roster full of trusted runs | about 33 | 28, before they weighed more |

**Test.** `fifty_thousand_watched_files_fit_a_gateway` took 63 MiB without the fix, and `many_uploads_at_once_fit_a_gateway` 37, where each allows 12. Three tests of the tracker have resting cursors. All its others, and the histories,
passed once with every cursor allowed to rest. The full roster's tests now count all of a test build's own memory, and 20 MiB for a release's code.

**Cost.** A large folder takes one listing for each 512 files that are new, changed or due, and so after each start. A third upload to a gateway waits. What compiling for size and giving blocks back cost in speed was not measured.
A roster holds about 30% fewer trusted runs before it is full.

**Still open.** `ls --versions`, and S3's listing of versions, hold all of one name's in memory: 60,000 took 23 MiB. To page them, the search for a growing file's tips must be carried from page to page, which was not built.
