# A look never waits for packing

Status: current

**The problem.** One thread looked at the folder and packed what it found. Packing runs at under 1 MB a second, so a large piece was packed in turns, and its
cursor stayed behind until the end. Every rule then had to allow for bytes that were seen and not saved. That took private copies of waiting rows, a memory of half-packed
pieces, and a list of restless files, which were packed in one go. Seven open bugs were holes in those: no look was made during a snapshot, a restless file or a kept copy,
and rows beyond 64 MiB were lost.

**The decision.** A look copies a large piece into a spool, and moves the cursor *in memory*. To every rule the piece is then saved, so none has a case for waiting.
The cursor's slot on the card stays where the durable parts end, with the rest marked as offered. That is just the state that a crash between a scan and a save always left,
so recovery needed nothing new. A second thread packs the spool. It saves as `put` does, so gathering needed nothing new either.

| Option | Verdict |
|---|---|
| Keep the turns, and mend each hole | Each earlier mend had bred the next hole. |
| Spool every piece | A lone row would be written twice. A look saves up to 512 kB itself, in pieces of up to 256 kB, as before. |
| Pack the spool strictly in order | A table would wait for a recording. Order is kept only within a file and within a name. |
| Two packers | Each needs several megabytes for a block. One thread takes turns between the oldest piece and a smaller or more urgent one. |
| Let the look's thread queue what is packed | The next piece could not begin before that, or it would miss its delta. In a crowded folder that is one file a look. |
| Copy every long recording | It was built first. It writes each video twice, and four older scripts timed out, since a recording that was emptied was still packed to its end. A file of over 16 MiB that is written whole is now copied only if it is a declared log, or has changed under the packer before. |

**A wrong guess.** The two pieces first took a block each in turn. A block of sound takes a hundred times as long as one of padded rows, so the rows still waited. Turns are now of 250 ms.

**New state.** The queue and `Cursor::durable` replace `PutOff`, `CopiedRows` and the outlet's turns. No message and no timer was added.

**What it costs.** The parts are the same, so the radio's bytes are too. Rows that come while their own file waits are joined into one part.

These are from one run each of a debug build, on a crowded machine, with a look every 200 ms.

| | Before | After |
|---|--:|--:|
| Written to the card for a lone row | 21.7 kB | 21.9 kB |
| The longest that a row took to be read, beside a new database of 6 MB and a table of 1 MB | 43.5 s | 0.7 s |
| The gateway's peak of memory meanwhile | 29.5 MB | 29.3 MB |
| The most of that which was not code | 6.4 MB | 7.7 MB |

**What is left.** A look still reads a file to hash it, to compare it, or to take a snapshot. That goes at the card's speed, and not at the packer's, but a file of gigabytes delays a look.
