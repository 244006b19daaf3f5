# A proof for one list

Status: replaced in part by [founding](founding.md), for a mesh that `init` gives its first archives

## The problem

Testers found five ways to get a certain read that lacked an announced write: [core3](bugs/core3-sure-by-an-old-roster.md), [core4](bugs/core4-certain-among-two.md), [core9](bugs/core9-first-list-elected-again.md),
[lead10](bugs/lead10-second-first-list.md) and [lead18](bugs/lead18-sure-on-an-outcasts-word.md). The arithmetic was right each time, and was done on the wrong list.

The model and the simulator had missed them for one reason: both admitted every archive before any started. So the simulator got a mode, `--lists`, in which the mesh grows from nothing.
Before any fix, 100 of its first 200 seeds failed:

| The read was old | Seeds | Bug |
|---|--:|---|
| beside old disks | 10 | core3 |
| after growing apart from under three | 19 | core4 |
| after growing apart | 14 | core9 |
| beside a restored founder | 40 | lead10 |
| after a forced removal | 15 | lead18, or core3 again |
| (an archive never became sure) | 2 | not traced |

After the fixes none of those 200 failed, nor any of 500 new ones. Each rule is also planted as a bug, which the mode must find.
At first it no longer found core9 that way: the founder stayed with the newcomers, and they could now take the true list from it. So the newcomers now meet alone.

## When does an archive stay sure?

"Sure" was a boolean. It is now a `Proof`, which only a read that passed can make, and which names that read's lists. A caller also counts an answer as sure only if its archive has the caller's completed list.

| Option | Why not |
|---|---|
| Never be sure by a list of under three. | It leaves lead18, whose old list is a real one. |
| Become unsure at every completion. | It was my first guess. But a small list in which all are unsure needs every archive. So a mesh of three that admits a fourth, which has not started, would stop reading. |
| Judge the old answers again, without those that have left. | Three archives that started together rest on each other. So each replacement would make all unsure. |
| Read again whenever a list is proposed. | It races with the completion, and the loser can be the one that a bare quorum needs. |
| **Keep the proof if a vote to complete was seen being cast after the read.** | Chosen. |

A vote that is cast after the read shows that the old list was still live for that voter. A vote that is merely *heard* after the read shows nothing, so the voter's bulletin before must have lacked it.
An archive that misses this reads again, and the others are sure.

This is no proof against every history. A restored archive could first meet one that was forced out, and then meet only archives that were cut off between a proposal and its completion. A reader that is as far behind would count it.

## One first list

**Under three archives** there is no list, and the first is signed with no hand-over. Making the one or two a live list would have needed a hand-over in every mesh that grows one archive at a time, and the phrase after two mistyped addresses.
It would not have been safe either, since a list of two has no margin for a lost disk. So such a read is never certain. It warns, and a missing name is an error, not "not found".

**A restored founder** signs two first records. Keeping both lists live, as the tester suggested, is not enough: each may have been handed on, and neither side can check the other's chain. Electing a list afresh would let a stolen founder's forty archives vote.
So each side keeps its own voters, and its hand-over hears *every* archive, whatever its stage. Both then complete the roster that has both records. A thief's record stops counting once it is void.
Until some machine has seen both records, the halves are two meshes, and nothing can tell the second from a new one.

**An upgraded mesh** elects its first list once all but two have answered, and newcomers can be all but two.

| Option | Why not |
|---|---|
| An admin's record names the first completion. | It needs an admin who has synced since, and a new kind of record. |
| Only archives with data count. | A gateway gives newcomers data within seconds. |
| Hear every archive. | One dead archive of thirty would stop the upgrade. |
| **Each earlier set of archives with a silent member must pass a certain read, unless a later archive is older than lists.** | Chosen. |

An archive knows that it is older than lists if it first starts with data and no book. Without that exception, a mesh that had grown one archive at a time could not be upgraded beside a dead first archive.
