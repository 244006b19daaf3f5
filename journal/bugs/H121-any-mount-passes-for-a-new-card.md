# H121: before Linux 6.8, any mount passes for a new card

**The warning no longer exists.** It went with the search for lost rows, when [each file got one key](../one-file-one-key.md). Its script [has been played on the new watcher](K85-scripts-deleted-unplayed.md), and is in `testing/known/settled`.

**How it showed.** A tester who attacked the last fix of [W71](W71-card-swapped-between-looks.md) found it, on real processes, with a filter that stands in for such a kernel. A logger on a card deleted its file, and made it again six seconds later.
Something else was mounted in between. `get` gave the right bytes, and warned of a conflict.

**Cause.** That fix takes any change in the table of mounts for a new card, since such a kernel does not say which mount changed. The watcher then forgets which files it saw go.

**Why it is not fixed.** One other fix was built. Each look asked for an inotify watch on the top of the card, which ends when that is unmounted, and noted its number beside the mount's ordinary one.
With the same filter, this bug's script then found all well. Three swaps of blank cards in one reader still warned, and so did a lazy unmount.

But a watch ends only with the last mount of its file system. If a container still has the old card mounted, and another is mounted from the same reader before the next look, both numbers can stay the same.
That is by reasoning, and was not tried. Its rows would then drop out in silence, where today the read warns. So W71's fix is kept.

**Meanwhile** an admin ends the warning with `settle`.

**Test.** Its script in `testing/known`.
