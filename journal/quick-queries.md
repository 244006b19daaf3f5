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
