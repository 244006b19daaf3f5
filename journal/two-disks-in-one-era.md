# Each disk's end of a file has a name

Status: current

**The problem.** A card begins a new era when an archive shows it another disk's batch. An image that is put back before that has happened stays in the era of the card that it was taken from.
The reader took the greatest part under each name in each era for a file's only end there, and told of any other as a conflict. But it looked for those only under the name that was read, in the era of the version that was read.
So once the log went on in a later era, or was renamed, the other disk's rows were in no listed file, and nothing warned. [The model found the kind](bugs/long4-branches-of-one-era.md).
The script `long4` shows it on real processes. Two parts had one position, and their ids decided which was the end, so it writes 48 logs at once. Before the mend, 20 of them lost a row.

| Option | Verdict |
|---|---|
| Ask for conflicts at every end that a file goes on from | It was our first plan. It adds a third search for rivals, the row is still in no listed file, and `get -r` gives no copy of it. The model's first seed would still fail. |
| Break the tie between two parts at one position by their lives | It mends the script, and no fork in which both disks have added rows. |
| Begin an era at each start | [Rejected before](lives.md), and it would not help the data that is stored. |
| **Give each disk's end a place, as each era's has** | The rules for branches then apply as they are: the end is listed aside, is left out if the other begins with all its bytes, and warns if they share rows. The search for an aside file's conflicts went, in both readers. |

**The name.** We had thought that a tag had no room for a disk. It needs none: a side end takes its tag from its id, as a file that was put does. The name changes if that branch grows, which it can only while the two disks have not heard of each other.

**Finding them costs nothing where there is no fork.** A name with a single file has no entry among those that may have files aside, and we wanted no further table.

| Where to learn of a fork | Verdict |
|---|---|
| As each part is indexed, from the parts that overlap it | It costs a query for each part of every file, and misses a branch whose first part has not arrived. |
| Mark each file that two lives have added to | That is every log which outlasts a restart, and each would be looked at in every listing. |
| **From the lives, which a read has loaded already** | They are sorted within each era. Where one does not follow all of the one before, those ordinals are forked, and only the files that reach across them are searched. |

**Three more faults of the kind** came out of reading the code beside it, and the same change covers them. None was shown on real processes.
A file that one disk had renamed, and the other had added to, got its era's tag, which a listing tried only if the file had two eras. A version that had grown was not looked for if the next under its name was another disk's of the same era.
And of two unordered objects at one position, neither counted as later, so neither was compared with the other. Their ids now order them, as they do when a name is read.

**What it changes for an old mesh.** A branch that an admin had settled as a conflict comes back into the listing, and gives no warning, since it has the same id. So it already is for a branch of another era.
