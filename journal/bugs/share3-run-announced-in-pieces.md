# share3: `sync` exits 3 for ever in a healthy mesh with shares

**How it showed.** A model that tested shares found it. A gateway saved while archives were rebooted one at a time, and a new archive took a keeper's place. From then on every `sync` and `put --wait` said that too few archives were in reach, though all were up and readers saw the data.

**Cause.** An archive confirmed a run only if *one* announcement spanned it. The gateway joins its oldest unconfirmed runs, on the guess that those have spread to every archive. Under shares they never do, so no three archives held the joined run, and nobody could announce it whole.

**Fix.** `quorum/ancestry.rs` takes announced pieces off the end of the awaited run until nothing is left. Each step is linked by hash: the archive finds the batch before a piece in its own store, or walks back through the piece with any one holder. The gateway may now join runs as it likes.

**Other options.** Covering the run by positions alone needs no walk, but the other side of a fork has the same positions, so a restored card would be told that its write is announced. Having the gateway confirm old runs in place of joining them costs radio for a gateway that nobody waits on, and does not free one that has a joined run on its card already. Asking two holders for the head at a piece's start is quicker than a walk, and needs two of them to be up.

**A wrong guess.** The first sketch kept a walk for each piece. The table of walks is bounded at 33, so a run of more pieces would have forgotten its first steps for ever. The walk through a piece now replaces those through the later ones.

**Cost.** An archive that lacks a piece downloads its batches, without bodies, once. That was not measured on a long history.

**Test.** The two tests in `ancestry.rs`, on an archive with no batches: a hundred pieces are confirmed, and a missing piece or a rival's piece is not. The script is in `testing/known/settled`.
