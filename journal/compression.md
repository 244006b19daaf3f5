# Compressing before encrypting: worth it, and off unless asked for

**The problem.** Radio bytes are the constraint, and ciphertext does not compress, so only the gateway can
do it. But archives see sizes, and a compressed size depends on what the data says.

**What it saves.** `experiments/compression/measure.py`, on two years of real hourly rows from the
Schwingbach catchment (`driver_data_site24.csv` in PyPI's `spotpy`, by the Chair of Landscape, Water and
Biogeochemical Cycles, Justus Liebig University Giessen). The figure is bytes to send, as a share of those
without compression, with 177 bytes of our own for each object on both sides. The dictionary was trained
on the year before.

| An object is | gzip 6 | zstd 3 | zstd 19 | zstd 3, dictionary | xz 6 |
|---|---|---|---|---|---|
| one row, 95 B | 0.96 | 0.93 | 0.91 | 0.86 | 1.14 |
| six rows | 0.55 | 0.55 | 0.54 | 0.50 | 0.63 |
| a day, 2.3 kB | 0.37 | 0.37 | 0.35 | 0.36 | 0.39 |
| a week, 16 kB | 0.30 | 0.31 | 0.27 | 0.31 | 0.27 |
| a year, 834 kB | 0.28 | 0.30 | 0.24 | 0.30 | 0.23 |
| MB/s, for a week | 37 | 204 | 4 | 146 | 4 |

If all the fleet's data were like this, in objects of 29 kB, gzip would save about $129,000 of its $184,000
a year. These rows carry up to 17 digits of noise. Rounded to three decimals in fixed columns, a week comes
to 0.25.

**What it gives away.** Given one object from a day with 5 mm of rain and one from a dry day, how often is
the wet one longer? A coin gets 0.50.

| | Plain | gzip |
|---|---|---|
| Rows as published | 0.71 | 0.79 |
| Fixed columns | 0.50 | 0.75 |

So an archive can guess at the weather from compressed sizes. It often can from plain ones too, because
`0.0` is a short number; but fixed columns close that leak, and compression opens it again.

**The options.**

| | |
|---|---|
| Always compress | Leaks without asking, and gains nothing for a row at a time. |
| A flag in the label, undone by the reader | A range read would need a table of compressed chunks, a listing would need a second size, and every reader would have to defend itself against a stolen gateway's bomb. |
| zstd with a dictionary | It beats gzip clearly only for a single row, where our own 177 bytes are most of the cost. The dictionary would be one more thing to keep for decades. |
| **Save `level.csv` as `level.csv.gz`** | No format changes. Sizes and ranges stay exact. |

**The choice** is the last: `run --watch DIR --compress`. Each part of a growing file is one gzip member,
and members that are joined are a gzip file, so the reader stitches them without knowing. The price is that
a query cannot skip into the middle of such a file. Anyone who uses `put` or S3 can compress for themselves
in the same way.

For a logger that writes a row at a time, a longer `--watch-interval` matters more than any compressor:
a day's rows cost 6.5 kB one by one, 2.5 kB together, and 0.9 kB together and compressed.
