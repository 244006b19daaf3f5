# tally5: a loss on a forked log was called safe

**Who found it.** The model tester `tally`, on the unchanged programs of `2e17df333`.

**How it showed.** A card had once been put back, and the holders of its later writes were then put back from backups. `sync` said that the data was safe, `get` gave an older version in silence, and a watched log kept a gap.

**Cause.** The archives held the earlier card's batches at the same positions. A tip counted as found if it was merely listed, as the gateway's copy with no keys was. Only the last position could be missing, and `keys_lost` went by position too.

**Fix.** A tip is found only if a held run has it by hash (`losses/rule.rs`). The gateway then names the batches before it, twice as many each time, until the archives have one (`publisher/owed/sides.rs`). It remembers the tip of what is lost, so the other card's batches cannot end the loss. `keys_lost` goes by hash.

We first had the archive walk the gateway's copy back. The simulator showed that the other two signers have no such copy, and so refused to sign.

**What stays.** If the gateway has dropped its copies, it knows only its last batch's id. The loss is told, but the earlier writes of that side still count as confirmed. An archive that holds none of the log cannot tell if the other side is the longer.

**Cost.** A round of signatures for each doubling, only after such a loss.

**Test.** Its settled script, with `--shares` and `--watch`, and `blindmesh-sim --losses --proofs`.

**Why it is still open.** A tester found a history of the same kind that the fix misses, which is `osier4`.
