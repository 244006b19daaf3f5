# K52: `sync` never ended beside a stream of files

**Found by** earlier checks, and reproduced by a model that replayed the known issues.

**How it showed.** At 2,000 files a second on a slowed gateway, `sync` timed out, and some earlier files were still unsaved beside ten thousand later ones.

**Cause.** A look ended only with a round that left no file for later, and nothing gave the earlier files their turn.

**Fix.** The files that the first listing leaves for later are remembered, by a hash of their names, and go first. The look ends once they have had their turn. That takes 256 KiB meanwhile. We did not go by the files' times, since a logger's clock may be wrong, and a log may be written again while it waits.

**Test.** `a_sweep_ends_with_every_earlier_file_saved_though_new_ones_come_faster_than_any_round`.
