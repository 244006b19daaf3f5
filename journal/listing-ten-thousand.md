# Listing ten thousand stations

Status: current

**The problem.** In [the national storm](national-storm.md), a laptop's `ls` of all 10,000 stations had not ended after 150 s, and an idle laptop used a fifth of a core.

**The method.** `testing/drivers/long_history.py` built 10,000 stations, with its day cut to 20 rows in two batches, on three archives. Each figure is one run on a busy machine, with a new laptop.

**The wrong guess** was that `producers_under` scans the roster. It does, a few times in each read, and it was nowhere near the top of the profile. One station's `ls` takes 0.06 s.
On loopback and with no shares, the first `ls` of all took 17 to 21 s, and its profile was flat: 22% in the catalog, 17% in announcements' signatures, and 6% in opening capsules.

**The cause** showed only with shares and a round trip. Each producer then has its own holders, so each query for capsules is about one producer. Four queries went at once, which is 2,500 round trips.
The bound is now the same 256 capsules, in up to 48 queries. Simply raising the number of queries would have put twelve times the bytes on a thin link where there are no shares.

| With shares, at 20 Mbit/s and 50 ms | Before | After |
|---|--:|--:|
| The first `ls` | 181 s | 38 s |
| An idle laptop's share of a core | 13% | 3.6% |

The second `ls` takes 1.4 to 3.1 s, and neither change bears on it. The first receives 68 MB, which is 27 s of that link, so only fewer bytes would make it much quicker.

The idle cost was the monitor, which went through every station every three seconds. It now waits three seconds for each thousand stations. That alone gives the second row, and an alert about a silent station may come half a minute later.
