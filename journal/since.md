# Listing since some time

Status: current

**The problem.** A tester compared `ls --since` on a lazy laptop with one that keeps the catalog. They differed in five ways. The lazy one lacked a conflict's exit 3, and warnings of shared rows, of retracted parts and of hidden names.
It also left out in silence a file whose clock had gone back, and sometimes counted one whose clock had not.

The model test had missed all of it, since it compared only the files that were recent. It now compares every name that a listing judges, and whether each is counted for its clock.

## Whose doubts a listing tells

The whole catalog told of every name under the pattern, whatever its date. The excerpt judged only the names that might be recent.

| Option | Why it lost, or won |
|---|---|
| Read the whole manifest | It is 0.5 MB for each year of each station, for a listing of one hour. |
| Read it only for a station that has had a fork, a new card or a retraction | After ten years that is every station. |
| Have the librarian write down its verdicts | They depend on the roster, so each retraction or settlement would void them. |
| **Every laptop judges only the names that might be recent** | Chosen. If no version of a name could be that recent, the listing is the same whichever is the last. |

So this fault was mended on the side that had said more. The rule is one function, `Files::may_be_since`, and the excerpt's list of names that it may show is gone.

## Clocks that go back

A leaf's summary said whether a clock had gone back within it. But a bulky version and a small one lie in two logs, and any two versions can lie in two leaves.

| Option | Why it lost, or won |
|---|---|
| Count only files that were once recent | It needs nothing new, and drops a warning that is promised. |
| Give each summary its earliest time, and read any two sheets whose times and names overlap | Two logs of one station always overlap in time. With pictures and rows in one folder, that is every sheet. |
| Look up the version before each old name in a leaf that was read | The leaves that this loads have older names again, so it runs back through the whole history. |
| The root lists the names | It grows without bound, or else as ranges that soon take in everything. |
| **The root lists the leaves on both sides of each such pair** | Chosen. It is nine bytes a leaf at most, and nothing for a good clock. |

The librarian compares each new leaf with the few older ones that its times could cross. A reader does the same for what no manifest covers yet, and between a station's gateways. `librarian check` and a second librarian
work the list out again. The random check of a `sync` does not, since one leaf can call for many.

A root from before this has no list. Readers then load all its sheets, and its librarian starts it afresh.

The whole catalog had a fault of the same kind. It looked only under a file's present name, so a log whose clock went back and that was then moved, or went aside, was left out in silence. Parts are now compared by file too.
