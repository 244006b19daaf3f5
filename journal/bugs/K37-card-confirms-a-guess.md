# K37: a stolen card confirms a guess at a file

Status: replaced by [its fix](../receipts-cover-bases.md)

**Who found it.** It was a stated limit. A model reproduced it on real processes.

**How it showed.** A thief saved a guess on the card, and exported it. The right one took 14 kB, and a wrong one 214.

**Cause.** The card keeps hashes of recent files' blocks, to make deltas.

**Not fixed.** Neither a delta nor a watcher's cursor can work without telling whether bytes are the same. `--no-compress` ends the first. Swap, and the current capsule, have no script.

**Expected to fail.** [A script](../../testing/known/bugs/K37_stolen_card_confirms_a_guess_at_a_watched_file.py) shows that a watched file's guess is still confirmed: a right one takes 15 kB, and a wrong one 214. The settled scripts are of `put`, which makes no deltas now.
