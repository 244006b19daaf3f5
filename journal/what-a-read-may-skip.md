# What a read may skip

Status: current

## The problem

A read of a long history fetches only an excerpt, and must warn of whatever the whole catalog would. It did not always (`K23`).
It took every stretch with the answer's era and lesser ordinals for earlier. The whole catalog asks for a chain of lives, and eras and ordinals prove nothing.

There are three ways in which the two differed.

| History | Who was right |
|---|---|
| A disk loses its cursor, and begins at a greater position in the same era. | The whole catalog. A copy of the card can do just the same. |
| A copy of a card saves the name with another priority, and neither hears of the other. No log has a fork. | The whole catalog. |
| A disk loses only its note of earlier lives, and its next batch names the last. | The excerpt. The warning was a false alarm. |

## The options

| Option | Verdict |
|---|---|
| Fetch a capsule for every life that is skipped | A read would cost what the history does, for each restart. |
| Begin a new era when the note is lost | It mends no stored data, and a backlog is signed in the new era too. |
| Have each capsule name the first life of its unbroken line | No stored capsule has that, so every old station would lose its shortcuts. |
| Count a batch's `prev` as proof within an era, in every reader | Built, and taken out again. See below. |
| **Ask for lives' proof between chains, and go by `prev` only along one** | Chosen. |

A stretch may now be skipped only if the answer reaches it, by the same test that finds conflicts. The excerpt tells its own catalog which of the trusted batches that it has read lie on one chain (`excerpt/chains.rs`).
Between eras `prev` proves nothing, since a disk that shifts its positions names another disk's batch.

**One difference remains, in the third history.** The whole catalog raises its false alarm, which is one of `H88`'s, and a read that skips the break rightly does not.
We first ended that alarm too, by having every reader count `prev`. All the tests of reads passed, and two tests of cut-offs failed: the admin trusted a forgery.
A capsule is fixed before a theft, but a thief can sign honest objects again behind any batch. Suspect batches could then have reordered trusted versions as well. The catalog's lives know nothing of trust, so the rule cannot go there as it stands.
The patch is `experiments/reads/prev-as-proof.patch`.

Our first form asked only whether the stretch lay on the answer's own chain. It was sound, but one lost object breaks a chain for good, and such a station was then read whole for its last row.
A read now fetches the first batch or sheet of each chain, whose life names the chain before. That also spares a wiped station the walk through its present era.

**The price** falls on stations that use several priorities. A log whose last write lies far back is read until it ends, or until the other log has been read back to that write. With an index, only sheets that may have the name are read. We did not measure that.

## Seeds that passed for no known reason

Four seeds of `blindmesh-histories --lazy` had failed, and then passed with no mend (`skim1`). A change to the watcher had given them other stories.
We built `2ea332e7f`, on which all four fail, and added only the reader's mends. Seeds 71535, 71721 and 71755 were the fault of folds that `777d6ea6d` mends. Seed 71444 was a bug of its own, and is the first row below.
Four seeds of `--without-clocks --lazy`, from 120000037, were found on a branch that lacked `777d6ea6d`. They pass on the commit that merged it.

So a seed is a poor test of a reader. The histories of this page are written out in `testing/histories/src/unproved.rs`.

## What new seeds found

| Seed | A lazy read, beside the whole catalog's | Cause and mend |
|---|---|---|
| 71444, on `2ea332e7f` | It had no warning of a conflict. | Rows that are saved twice are judged by the first save's past, and the excerpt went by the second's. It now looks for a first save, if the disk has heard of another. |
| 131000281 | Its listing warned of a later fold than the first. | The lives that tie two versions to one disk were in sheets with other names. Those are now read. |
| 130000586, `--without-clocks` | It listed one more file. | Two disks ended one lineage at one ordinal, and the catalog kept whichever came first. It now keeps both. |
| 132000106, `--forgetful` | It had no warning of a conflict. | It skipped what was older than a renamed file's start, though the file's end did not reach that start. |
| 132000324, `--forgetful` | It had no warning of a loss. | A stolen gateway's log had a trusted twin, which a sheet hid. Positions were then taken to show that the loss was earlier. |
| 133000686, `--without-clocks` | It did not say that a file may end in half a row. | That warning needs two earlier saves of the file, and this one was saved again from its start, under a new name. An unended last line now has the read look for those. For a file that overwrites another, it looks back only as far as that one. |

`--forgetful` is new. It has one life in ten name nothing, and begin a new chain.

## What stays open

The seeds were played while the mends came in, on the builds of the moment: 1,000 to the end with `--forgetful`, and over 2,100 more in runs that we stopped. With all the mends, 500 new seeds passed in each of three forms: plain, `--without-clocks` and `--forgetful`.

`blindmesh-histories --lazy --forgetful --replay 132001227` still fails (`skim2`). Both reads warn of a conflict, and only the whole catalog's also warns of a lost object. The log has five branches and a twin that names no `prev`. We have not traced it.
