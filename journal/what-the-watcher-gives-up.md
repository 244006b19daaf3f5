# What the watcher saves first, and what it may give up

Status: replaced in part by [the spool](the-spool.md), for a large file

Testers showed that the watcher deleted what no archive had, saved databases apart from their side files, and let one file or one crowd
keep it from looking. These options were weighed by reading and by the bugs' scripts. None was timed.

## When a file may be deleted

| Option | Verdict |
|---|---|
| When its positions are released | Three receipts are not an announcement, and a delta may lack its base. |
| When the node owes nothing at all | A gateway that logs all the time may never be in that state. A write that vanished and was written off would pass too. |
| A new field in each cursor | A cursor's sector is nearly full. |
| **Keep the cursor's positions until they are confirmed** | Chosen. It needs no new state, and a loss at any time before has the file saved again. |

A run that deleted nothing forgets positions at their release, so a run that deletes also waits until nothing is owed from before its start.
Files that wait let their cursors rest, or a long outage would have filled the memory.

## Finding a database's side files

Keeping their handles was the first thought. It misses a log or journal that no look saw, and a journal that was deleted by a commit still begins as a hot one.
The open file's present path has neither fault, but is of no use once the file is deleted, as by a move to another disk. So the path comes first,
and then the handle of a log, unless the database was written after the two were parted. Of a journal, only the fact that its writer had died is kept.

A side file is known by its own first bytes only if its database has gone. An encrypted database has a plain log and no known header, and both must go on being saved as files.

## A stale side file that is already in the mesh

| Option | Verdict |
|---|---|
| `put` takes a snapshot, or empties the old log | It does nothing for tar, S3 or stored data, and a gateway cannot list what it has put. |
| Never write a side file beside a database | A folder that was put while its logger ran would lose commits. |
| Hide it if the database's time is later | A checkpoint or a hot journal gives just that order. It would also hide a file on a guess. |
| **A flaw, which keeps it out of folders** | Chosen. The file stays listed, and every reader is told. |

The database must have been saved after the side file. It must also have been written after that was saved, or else belong to a later copying of the folder: its
version before was saved nearer to the side file, or ten minutes lie between the two.

## A large file

A second thread would have had to share the cursors, while renames and rotations go on. Cutting the file into parts would have made it read as unfinished, and spoilt its
deltas and its priority. Packing it quickly costs radio bytes. So the half-made object is only a cache: each scan offers the piece again, as after
a failed save, and the outlet goes on where it stopped if the piece is the very same. A file that changed meanwhile is next saved in one go, so that it cannot starve.
