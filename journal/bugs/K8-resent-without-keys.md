# K8: a batch that is sent again has no keys (no fix)

**How it showed.** A model that tested the known limits wiped every archive. A gateway that had restarted sent its copy again, and nobody could read that until `recover keys`.

**Why no fix is possible.** Once every archive is wiped, all that is left of the write is on the gateway's card, since no laptop need have seen it. For a laptop to read it, that card and that laptop's keys must be enough to open it.
But P70 promises that a stolen gateway and a stolen laptop together cannot open what is replicated. The card is the same in both stories, so only one can hold, and we keep P70. The recovery seal stays on the card, so nothing is lost.

**What happens instead.** The archives raise `keys_lost`, and the read exits with 3. The producer's `sync` once exited with 0. It now exits with 3, since [a copy with no keys does not end a loss](../asking-what-is-lost.md), and a watched file is saved again with new keys.

**Test.** Its script in `testing/known/settled` checks that nothing is silent.

**How far it reaches today.** If every archive loses a write, its producer sends it again while it still has it, but not by courier. If they lose its keys too, that copy may open only with the recovery phrase. A watched file is saved afresh.
