# Rewraps, when an archive has only a share

Status: replaced in part by [a rewrap in year ten](rewrap-in-year-ten.md), for the lists in memory

## The problem

Archives compared one hash tree of all their live rewraps, and pulled the difference. With shares no two roots are ever equal. Each of 120 archives would walk
119 trees at every change, fetch every note, and throw away the 95% whose capsules it lacks. It would also push each new rewrap to all of them.

## The options

These figures are computed, for a rewrap of 1.3 kB, 120 archives and six copies.

| | For each capsule that an archive holds | |
|---|---|---|
| Keep the tree | 26 kB pushed to it, and as much again in each pull | |
| Branch the tree on the producer first | Only the difference | Fellow holders have different stretches, so subtrees still differ for good. A subtree has 15 digits, and after the producer's eight a thief could fill a leaf. |
| Leave it all to the laptops, which already ask each archive what is due | Nothing | An archive that was dark would keep its old seals until a laptop was next left running. |
| **Ask two fellow holders about each capsule that is due** | 64 B a round | Chosen. |

A round needs no state but its place, since the answers are ordinary pushes. The two are drawn afresh each time, so a liar only costs a round. The pause between rounds doubles from a second to a day, and starts again
at any archive's report. The tree is now only for envelopes.

## What it gives up

A second rewrap of a capsule is pushed, but an archive that was dark then never asks for it. We had feared that this could leave an archive with only a thief's garbage. It cannot lose by that,
since whatever it erases it first reseals to the members, and the capsule is due again once the thief is removed.

## When a rewrap has ended

A laptop took the most that any archive in reach had left. With shares, a capsule whose holders are all dark is on nobody's list. So the laptop now counts at least one, until the archives that have
nothing left hold every position that any archive is known to. It then writes that down, so that a later outage does not reopen the question.

## What breaks next

The lists of capsules that are due, and that await erasure, are in memory. Ten years of 10,000 gateways give each of 120 archives 1.8 million capsules, which would not fit in 256 MiB after a removal. They are [now in the index](rewrap-in-year-ten.md).
