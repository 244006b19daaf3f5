# Packing JPEGs a block at a time

Status: current

**The problem.** Pictures are most of a fleet's bytes. They cost 0.95 and 1.00 bytes a byte on two sets of real ones: 55 from the staff-gauge cameras of gaugecam-dev/GRIME2, and 8 from the PhenoCam at Duke Forest, in bnasr/xROI.
The goals were 0.81 and 0.86, with no loss, within a gateway's 32 MiB, and in a form that can be read in thirty years.

**The choice.** We wrote [a fifth method](../docs/PACKING.md#pictures) for our blocks of 128 KiB, and took neither Lepton nor JPEG XL. We had expected to take Lepton, in a process of its own.

## The rivals

These are bytes for each byte. Every result was unpacked and compared, and a refused picture counts whole. Nothing was tuned on the last three rows, which are from Debian's `mate-backgrounds` and `libjxl-testdata`.

| | Ours | `lepton_jpeg` 0.5.8 | `cjxl` 0.7 |
|---|--:|--:|--:|
| Gauge cameras | **0.730** | 0.763 | 0.803 |
| PhenoCam | **0.805** | 0.938, with 5 refused | 0.817 |
| The same, with its padding mended by `jpegtran` | 0.805 | 0.815 | 0.817 |
| 11 photographs from other cameras | 0.784 | **0.774** | 0.808 |
| 16 odd forms of one: grey, RGB, restarts, odd sampling, several scans | **0.725** | 0.750, with 4 refused | 0.824, with 1 refused |
| 4 progressive ones | 1.000 | **0.822** | 0.872 |

| | Ours | Lepton | JPEG XL |
|---|---|---|---|
| Peak memory, with the file, to pack 3 and 18 megapixels | A running gateway grew from 18 to 26 MiB over all of ours, the larger included | 22 and 146 MiB | 90 and 544 MiB |
| MB/s on one core of a very busy host: packing with its check; reading | 2.9; 6.7 | 2.5; 5.1 | About 3 with its check |
| A range | Costs its blocks | Costs the picture | Costs the picture |
| Build | 1,000 lines of safe Rust, and no new crate | Pure Rust, with 14,000 lines. | C++, for each target. We did not try a cross build. |
| In thirty years | Two pages, and 200 lines of plain Python, which reads 30 kB/s | Only its code says what the format is, and the reader needs a binary wheel | An ISO standard, and the safest of the three |

Both rivals hold a whole picture. So each needed a second process with a limit, a guess at whether the machine has the room, a second layout of the payload, and the same guard on every laptop, against a hostile object. A small board would have packed nothing.
Ours needed none of those: reads, ranges, S3 and rescues did not change by a line. That decided it, more than the bytes did. The price is a codec of our own, and progressive pictures, which go whole.
Their scans each refine all of the picture, so a block has little to predict from. None of the 63 from the field is progressive.

Reading pictures now costs the processor, as it would with either rival. A laptop unpacks blocks side by side, and read a picture of 13 MB at 20 MB/s on that busy host.

## What each part gains

Tuning was on 12 small grey pictures, 2 from a trail camera and 4 of the PhenoCam's. Each row takes one thing out of a prototype in floats, `experiments/pictures/prototype.rs`, or puts one in.

| | Trail camera | Grey | PhenoCam |
|---|--:|--:|--:|
| The prototype | 0.782 | 0.637 | 0.808 |
| With fixed weights for the clues | +0.017 | +0.021 | +0.015 |
| With no guesses at the edges | +0.011 | +0.029 | +0.001 |
| With any one clue left out, at worst | +0.004 | +0.007 | +0.003 |
| With odds that remember 160 symbols, as those of columns do, and not 500 | +0.004 | +0.002 | +0.004 |
| With guesses that learn 12 times as fast | 0 | −0.002 | −0.006 |
| With guesses for all 64 values | 0 | 0 | +0.001 |
| With odds of their own for edges and for colour | −0.002 | +0.001 | 0 |
| With the whole picture as one block | −0.009 | 0 | −0.009 |
| The product: 8 clues of 12, one line of pixels of two, and integers | 0.775 | 0.638 | 0.805 |

So blocks cost about 1%. Lepton counts a tile's values and sends the edges last. Going backwards through the zigzag gives the same order in one loop, which is what keeps the page short.

## Wrong guesses

- The finder first followed the standard, and a trail camera's pictures stayed at 0.976. Its preview has restarts, and the picture behind it has no new start to end them. That preview is a sixth of each file, and is cut into segments in mid-tile.
  The finder now heeds tables wherever they lie, and steps over those cuts. Both rivals leave such a preview as it is. Pictures in tar files and films come free.
- We expected edges to be the large gain. On a forest they give almost nothing, until the trust in them is learnt.
- The padding that Lepton refuses is only in the last byte of a scan. That byte is never in a run, so it needed nothing.
- Two rules took "it does not shrink" to mean "it is a picture". Pictures of 64 to 90 KiB would have gone ahead of rows, and their memos would have crowded out those of databases. Both now ask the packer.

## Trusting it

Each block is unpacked and compared before it is saved. A tile that would not be written back as it is ends its run, and the rest of that scan stays as it is. A block may have eight values for each byte, where photographs have two or three.
Without that bound, a few hostile bytes cost a reader 11 million values for each block. Neighbours lie at most 8,191 tiles back, which is 3 MB.
The Python reader has the same author as the Rust. It agreed at its first run, on three real pictures, and then on all of 447 random tables and streams.
With checks for overflow, 1.8 million of those made no panic, and nor did 26,000 spoilt pictures that were cut into blocks at random. None of this has been run on ARM.

A delta packs only its own bytes. If it copies a picture's tables from an earlier one, the rest goes whole. That needs 4 kB or more in common, and no camera of the three set it off by overwriting one name.
