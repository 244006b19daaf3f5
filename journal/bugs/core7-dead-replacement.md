# core7: a replacement that died left a mesh that needed the phrase

**Who found it.** A model that tested the quorums, on real processes.

**How it showed.** One of three archives died, and so did its replacement. After both were removed, every read and every `put --wait` exited with 3.

**Cause.** The list with the first replacement had been proposed, and stayed live. It had lost half of its archives, so it could neither second the next proposal nor be forced.

**Fix.** A list that is only proposed may lose any number, if all that stay answer and vote. Whatever was announced in it was announced in the completed list too. Asking only that those who stay meet each of its quorums would have failed again at the second dead replacement.

**Cost.** None.

**Test.** `replacements_that_die_before_the_hand_over_can_be_removed_with_the_archive_that_they_were_for`.
