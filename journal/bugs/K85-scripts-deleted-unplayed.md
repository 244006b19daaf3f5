# K85: six scripts were deleted without being played

**Who found it.** A model that read the project's own records of its tests.

**How it showed.** H116, H117, H118, H121 and H133 left the known issues when the watcher was rebuilt, since their warning had gone. H16's case had not been played since its mechanism changed.

**Fix.** All six were taken from the history and played, and all was well. The first five are in `testing/known/settled`. Three of those looked for one word, and now want no warning at all.
H116 needs `watch-delete-unsent`, which is what `watch-delete` then meant. H16 was played once with its old radio, and not kept: 450 kB arrived in nine spells, for 575 kB of packets.

**What stays.** The hundred repeats of every fault test still date from before the quorums.
