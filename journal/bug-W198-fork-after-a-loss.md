# W198: a fork that comes after a loss hides it

**Open.** It is what the fix of [W197](bug-W197-fork-hides-a-loss.md) leaves, and was found in making that.

**How it shows.** Two holders of a name's latest version are emptied, and the third loses it, so reads warn. The gateway's card is then put back to before that version, and saves something else at
the same position. The archive's `damaged` ends, and `get` gives the older version with no warning. So it is if the archive first gets the fork's other side after its loss.

**Cause.** An archive notes how many different objects it has held at a position, and not which. It never had both at once, so the count is as it was.

**What was weighed.** The lost batch's id is not enough: the same objects may rightly come back in another batch, and the alarm would not end. It takes the ids of the objects, or the life that wrote each stretch, in `data/held`.
That would grow with every object or every start of every gateway, and an archive keeps all of it in memory. It was not built. A fix is possible.

**Likewise,** by reading and not shown by a test: what an allowance keeps out ([W105](bug-W105-whole-without-what-was-declined.md)) is still told to readers by position alone.

**Test.** `testing/known/bugs/W198_fork_that_comes_after_a_loss_hides_it.py` is expected to fail.
