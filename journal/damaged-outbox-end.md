# Telling a rotten end of the outbox from a torn one

**The problem.** A restart cut off whatever followed the newest log's last intact record. Damage over both the
last objects and their commit record so lost saved objects without a word, and one failed read was enough to
destroy them. A reviewer saw it; `rot_over_the_last_objects_and_their_commit_is_counted` showed it.

**Options.** None was timed.

| | |
|---|---|
| A second fsync for each group | Exact, but it doubles the wait of a save. |
| Guess from the bytes: a tear has zeros | A dead sector often reads as zeros too. |
| Refuse to start on a read error | One sector would strand a gateway that nobody can visit. |
| Note the end elsewhere, after the save is answered, with no fsync | Chosen. The note can lag, but never lead. |

**What is left.** If the power fails before the note reaches the disk, and that same last group then rots, it
still passes for torn. If it cannot be read instead, it is kept, and every position that its bytes could hold
counts as lost, which may be too many. Counting one would be wrong: were the sector readable another day, its
objects would hide the new ones at the same positions.
