# K13: rows were listed twice in silence

Status: replaced by [the four rules](../four-rules.md)

**Who found it.** A model that replayed the recorded limits.

**How it showed.** Six ways of moving, merging and compressing a log each doubled its rows.

**Cause.** Each lay beyond what the gateway or a reader compared.

**Fix.** Three are mended. A merge is also looked for in the other file's last long parts. A file of `xz -9` is unpacked if it holds under 8 MiB. One that is too much to unpack names the log whose name it bears, so reads warn. **Still open** are a file that was moved and touched while the card was wiped, a copy of a file that has since changed, and a `.gz` that a new card finds. Each needs readers to compare more files, or to unpack them.

**Test.** The script's cases.

**How far it reaches today.** A log that is copied or compressed where the gateway misses the proof is listed twice, though `rows` has its dated rows once. A log that is deleted just as another gauge's equal table appears can be taken for moved.
