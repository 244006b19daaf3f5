# A gateway settles for one archive's roster only as a last resort

Status: replaced by [A check grows old](a-check-grows-old.md)

**The problem.** A gateway wants the roster heads of three archives in every session. In a partition it may reach
only one, and its disk is the likeliest to be stolen or drowned, so it used to settle for that one "after two more
had been tried". What the code counted was failures of any kind. Reading it showed that two hang-ups by one archive
would do, as would a link that had been down. A test confirmed it: an archive that hid a removal got a page, alone.

No promise was broken to the letter, since the gateway had not seen the removal, and had caught up since its start.
But the backlog of a gateway that has been away is just what a stolen laptop must not get.

| | |
|---|---|
| Never settle | Simplest. A gateway that reaches two of thirty archives leaves no copy at all, and no archive can raise the alarm |
| Count distinct archives that showed no quorum | Never reaches three where only one can be reached |
| **Settle on coming back to an archive that we left for this reason** | One that is left goes to the back of the line, so coming back means that every other was dialled in vain |

It costs one further session in a partition, and nothing otherwise. Nothing was measured, since no storm goes this way.

**What is left.** An archive that can also cut a gateway off from all the others still gets pages. So does one whose
turn it happens to be when a link returns, if the link died just after the gateway had left it.

**A wrong guess.** We thought that a partner could sign for made-up heads, and so get the first archive blamed. That was
handled already, but no test said so. Now one does.
