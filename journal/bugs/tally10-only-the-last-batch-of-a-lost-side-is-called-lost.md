# tally10: only the last batch of a fork's lost side is called lost

**Who found it.** The model that mended `tally5`, by reasoning about that fix. It has not been played.

**How it shows.** A card is put back, and the archives later lose all that it saved. The gateway has dropped its own copies. The loss is told, and `sync` exits 3, but only that side's last batch is counted and recorded as lost.

**Cause.** A gateway traces how far back a side goes through the batches that it still has. With none, it knows only the tip.

**What was tried.** Nothing yet. The record could keep the first position of each of its runs' sides.
