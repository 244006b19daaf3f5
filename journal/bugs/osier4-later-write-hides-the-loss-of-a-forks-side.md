# osier4: One later write hides the loss of a fork's side, and no wait ends well again

**Who found it.** A model tester found it.

**How it showed.** Its class is WRONG, and it hides a loss. It breaks Q123, P13 and P40. A gateway's card is put back from an image, and `put --wait` then confirms a file. The archives are put back from a backup that has only the first card's side. The gateway saves one more reading before it asks what is lost. It is never told, and has no alert, though it still has its copy. Every `sync` takes a minute, and exits 3 with "the data is safe", a later `put --wait` stands still, and `write-off` says that nothing is lost. `get` exits 1 with "was not found". It showed in 3 plays of 3, and in 4 of 4 where nobody had waited for the file. The control, which asks before it saves again, is told of the loss. The release 2e17df333 has it too (2 plays of 2), so it is what is left of tally5.

**Cause.** This is from reading. A question names only the tip at the front of each log, and `search` in `losses/rule.rs` takes a stretch as held if its positions are covered and that tip is. The new batch is the tip, and the first card's batches cover the positions before it, so the gap in the chain is never seen. The run that spans the gap can never be announced.

Where the loss is told and the file had not been announced (`--unannounced --control`), `sync` still takes a minute, and says that the data is safe beside its word of the loss. That outlasted `write-off` in a random history. The other card's positions are in the book, so `on_proof` takes the loss for an announced one, and does not cut the run.

**A fix to try.** Have `search` follow the tip's run back to its start, and call the position before it missing if that run's base is in no held run. Cut an owed run at a loss whenever its own tip is not in the book.
