# lim9: deleting unsent files leaves one copy

**Who found it.** A model, in a review of the limits, the journal and the tests of `2e17df333`. The review went by reading.

**How it shows.** `--watch-delete-unsent` leaves the card with the only copy. It takes an ordinary fault.

**What it breaks.** P63.

**Fix.** The watcher already read a file's unsent parts back before it deleted the file. That step now gives them parity first (`Node::verify_saved`), so what is read back is what the parity was made of.

**Cost.** A sixteenth of the file's size on the card, one more reading of it, and a log's parity written anew for each scan that deletes.

**What is left.** The card still has the only copy, which is what the flag asks for. With less than 32 MiB free, the file is deleted with no parity, since that is what makes room.

**Test.** Its script in `testing/known/settled`.
