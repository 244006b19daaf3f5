# Packing binary records

Status: current

## The problem

Only text was packed as numbers. Campbell's TOB files and miniSEED went to zstd in blocks of 128 KiB, and cost 1.03 to 1.35 times what xz does. The target was 0.8.

## The options

| | |
|---|---|
| Read the TOB header for the fields | Only a file's first block has it, and a growing file's later parts never do. Not built. |
| A bitwise mixer with a record's stride as its context | It needs no fields, but would read at a few megabytes a second. Not built. |
| **Guess the records, and use the columns' model** | A record's length is where bytes repeat. The fields are the cheapest way to cut it. Any logger with fixed records gains. |
| **Unpack Steim's words, and predict the samples** | miniSEED is packed already, so nothing that looks at bytes gains much. |

## What it gains

Each figure is how many times smaller the file gets: by `examples/measure.rs` in blocks of 131,072 bytes, and by xz's default level on the whole file.

| File | zstd 19 | xz | Now | Over xz |
|---|--:|--:|--:|--:|
| A real TOB1 of fluxes, from the package micromet 0.4.5 | 1.29 | 1.44 | 1.78 | 0.81 |
| Real 20 Hz readings from fluxpart 0.2.9, laid out by us as TOB1 | 1.78 | 2.35 | 3.48 | 0.68 |
| The same as TOB3 | 1.63 | 2.15 | 2.63 | 0.82 |
| `toa5.dat`, laid out by us as TOB3 with FP2 | 1.31 | 1.51 | 2.14 | 0.71 |
| Six real miniSEED files from ObsPy 1.5.2 | 1.03 to 1.45 | 1.04 to 1.45 | 1.26 to 1.97 | 0.66, 0.77, 0.79, 0.83, 0.83, 0.84 |

We found no TOB3 that a logger wrote. The search for frames was tuned on our two, so a real one with partial frames may gain less. No constant was tuned to the real TOB1 or to the miniSEED files.
On a very busy machine, records were packed at 2 to 5 MB/s and miniSEED at 9, and they were read at 23 to 94 MB/s. Little-endian miniSEED, and its third version, still go to zstd.

## Wrong guesses

- We took a frame's length from the distance at which most bytes repeat. Three frames do as well as one, and the shortest good distance was a record too short. That left TOB3 at 1.94 and 1.55. Folding the block at each likely length finds the true one.
- The first description left out a column's period. The packer's own check then threw those blocks away, so nothing was wrong but the size.
- The quick look for dense bytes took a noisy seismometer for a photograph. It now also looks for a record's header.

## The speed of text

zstd's best level ran on every block, even where columns win by far. It now runs only if columns have not beaten its quick level by a third. Our four files of rows are then packed at 8 to 19 MB/s, where `put` had been measured at 2.
The target of 12 is missed for the two with the most numbers.
