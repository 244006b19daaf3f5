# K52: `sync` never ended beside a stream of files

**Found by** earlier checks, and reproduced by a model that replayed the known issues.

**How it showed.** At 2,000 files a second on a slowed gateway, `sync` timed out, and some earlier files were still unsaved beside ten thousand later ones.

**Cause.** A look ended only with a round that left no file for later, and nothing gave the earlier files their turn.

**Fix.** The files that the first listing leaves for later are remembered, by a hash of their names, and go first. The look ends once they have had their turn. That takes 256 KiB meanwhile. We did not go by the files' times, since a logger's clock may be wrong, and a log may be written again while it waits.

**Test.** `a_sweep_ends_with_every_earlier_file_saved_though_new_ones_come_faster_than_any_round`.

**Its script was wrong on a slow host.** It failed at a load of 130, with all 1,993 earlier files sent, and 2,471 later ones. That looked like a regression, and was none. A look takes in what is there when the round under way has ended, and the camera wrote 2,000 files a second however long that took.
So the camera now stays at most 3,000 files ahead of the gateway, and the `sync` has failed if it has not ended after both 30 seconds and 9,000 files.
