# Quick queries

Status: current

Every figure here is of one run of a test build, on a host that was loaded several times over. So bytes and processor time can be believed, and
the clock only hints. None of this costs the radio anything, since only laptops run it.

## One week of ten years

**The problem.** A new laptop read every leaf of a station's manifest and every matching file, because only a file's bytes say which times it has.
A label's time will not do: it is when the file was written, and a logger's download or a merge brings rows of any age.

| Option | Why it lost |
|---|---|
| The librarian publishes its own cache of times, as one sheet for each station. | Ten years are about 50 kB packed, to be written again each hour for each of 420 stations. |
| The librarian parses each file with its header. | A leaf has the middle of a file, and the header may have changed anywhere before it. That needs state for each open file, which a checker would have to rebuild. |
| **Each leaf has the span of every date in its lines, read with no header.** | Chosen. Whichever column the header names, its date is in the span. |

A stretch with a bad line, a later header, an undated row or a date such as `03/04/2027` gets all time, so it is always read, and the table's
warnings do not depend on the librarian. A file's first save has a span of its own, so a query of one long log fetches its header and passes over the rest.
Pointers carry the hull of the spans under them. A false span would hide rows, so `sync` and `librarian check` find the spans again.

| `long_history.py --gateways 1 --librarian`, behind 20 Mbit/s and 50 ms | Received | Seconds | The librarian's processor |
|---|--:|--:|--:|
| 40 days, before | 1.07 MB | 2.1 | 11.0 s |
| 40 days | 0.22 MB | 1.3 | 15.9 s |
| 120 days | 0.22 MB | 1.2 | 47 s |
| 120 days, `get -r` of the week's seven files by name | 0.22 MB | 1.2 | |

The week has 0.60 MB of text. The librarian pays 44% more processor and 17% more bytes.

**What it leaves.**
- One long log still needs each of its leaves, though not its rows.
- So does a station with an undated log or a binary file in every leaf.
- If a part of a file has not been sent, and lies just between two leaves, a query of only its period does not tell of the gap. That part is not announced, so no promise is broken.
- A period with no rows costs a listing, to tell it from a pattern that matches nothing.

## Many small files

**The problem.** `queries.py` has 3,984 files of 96 rows. We guessed that a second query fetched them all again. It received 578 bytes, since the node
keeps ciphertext. The profile of the node's 1.15 s had unpacking at a fifth, and nothing else over 7%. Much of the rest was SQLite, for the listing.
Both ran in turn on one core, before and beside the command's eight threads.

- Stations, and the pages of one station, are now listed side by side. A name that reads as its last version is not resolved a second time.
- `read_side_by_side` gives each megabyte of small files a pipeline of its own. Handing each file to another thread would cost more than unpacking it.
- A day's rows of one file pass the merge with no tally.

These spread the work and hardly lessen it: the node took 1.6 s and then 1.0 s of processor, and 1.4 s and 1.15 s before. The busy host could not show
what each gains by itself. To keep parsed rows would be quicker still, but a laptop keeps no readings unless it is told to.

## Less work for each row and each name

These figures are of release builds without link-time optimisation, on a host with a load of 80 to 200 for 32 cores. The table is that of `many_rows.py --days 60`, with 5.2 million rows.

**The floor.** Unpacking takes the node 0.5 µs a row, since each row is eight numbers from an adaptive coder, and that is spread over 16 threads. The command took 1.3 to 1.7 µs. The merge and the spelling were
about a third of that by the profile, and had one thread, however many cores there were.

| Change | By itself |
|---|---|
| Each block that is sorted on disk notes its first key. In that order they are unpacked ahead of the merge, on several threads, and lots of merged rows are spelled on several more. Each value is parsed once, and not again for the row's identity. | 5.1 s became 3.5 s. The command's processor fell from 6.6 s to 4.6, partly since that build inlined more. |
| A decimal of up to four places is spelled without `ryu`. A time that ends with its seconds is not searched for a zone. | 2.0 s, on a host that was less busy. The processor time did not move beyond its noise. |
| SQLite is built without its two locks for the whole process, and a name's lone object is looked up once. | Within the noise, for `queries.py`, while the laptop had one heap. |

We also weighed cutting the table into ranges of time, each merged by its own thread. If many files overlap in time, each range would unpack a block of every run, and hold them all. The merge alone is about a twentieth of the command's profile, so it was left on one thread.

**A wrong guess** was that SQLite's locks were why twelve stations took hardly less time to list side by side than in turn. With those gone, the threads still queued, now for the one heap that all of a node's threads share.

### One heap, or many

| The laptop has | The second query of `queries.py` | Its processor | Processor for a `get` of 700 MB | That read's memory, less the code |
|---|--:|--:|--:|--:|
| **One heap** | 0.55 to 0.72 s | 0.8 to 1.6 s | 1.7 to 2.1 s | 20 to 22 MiB |
| The same, with `glibc.malloc.tcache_count=500` | 0.53 to 0.79 s | 0.7 to 1.0 s | | |
| A heap for each thread | 0.30 to 0.50 s | 0.45 to 0.53 s | 1.8 to 1.9 s | 25 to 26 MiB |
| The same, with large blocks from the system, and 2 to 8 MiB of those [used again](../experiments/laptop-heaps.patch) | | 0.41 to 0.54 s | 2.5 to 3.4 s | 21 to 26 MiB |

A heap for each thread halves the query, and would about meet its aim. But a test holds a large read to 25 MiB beside the code, and the way to stay within that costs such a read half as much processor again.
So one heap stays. An allocator with a cache of small blocks for each thread might have both, and was not tried.

What could be had was fewer visits to that heap. `realloc` always takes its lock, and `format!` did so for each query of the catalog. Half of the listing also went into
looking for each file's successor, which an object that is alone under its name cannot have. With both gone, the second query took the node 0.39 to 0.48 s of processor, and 0.66 to 0.93 s before, in six runs each.

### Other spellings

After these changes, a CSV file, a TOA5 table, a HOBO export and JSON lines were rewritten in 227 ways, as people and spreadsheets save them. None gave a wrong value or time.
Twelve failed, each with its cause, and in all but a JSON array with its line. A heading whose zone had been rewritten as plain words gave times with no zone.

## A librarian's first round

**The problem.** It cost 148 µs of processor for each row, in batches of 15, or 13 minutes for a station's ten years. We guessed at signatures, and at the leaf being thinned after each batch. Together those were under a tenth.

- Each row was opened from its seed and fetched twice: for its time, and for its repack. The repack also fetched and opened its batches again.
- Up to 2,048 of those reads waited in one task. Tokio makes a task yield after 128 answers, and each waiting read was then polled again, only to be put back. That was about a third of the time.

`library/texts.rs` now fetches a step's small objects once, with the keys that their batches have already given, in tasks that do not yield. Fetching, surveying and publishing also overlap.
These were one change, and were not timed apart.

| One station, a row a minute, 15 to a batch | Processor | Clock | Memory |
|---|--:|--:|--:|
| 120 days, before | 25.6 s, 23.3 s | 51 s, 34 s | 266 MiB |
| 120 days | 5.7 s | 14 s | 114 MiB |
| Ten years | 185 s | 388 s | |

What is left has a flat profile. With a batch for each row, 40 days took 13.3 s and now take 5.0 s, of which half is for signatures. So ten years of those would take about eight minutes. The hashes between batches would do for all that no leaf keeps, but one
archive could then stop a round with a bad signature on a batch that is kept, so that needs a second try at another archive. It was not built.

A new laptop then got one week of the ten years in 1.9, 1.8 and 2.2 s, for 0.30 MB, which is half of the week's text. It used 0.25 s of processor, so the rest is round trips.
