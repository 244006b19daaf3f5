# Unchanged files

Status: current

## The problem

A tester ran an import again, as one does after an interruption, and every archive stored every file a second time, for good (user33). That rules out retrying 6 TB.

## Finding them

These were argued, and only the last was built.

| | |
|---|---|
| Keys that follow from the contents | Archives could test a guess at any file. |
| Go by name, size and time, as rsync does | A wrong guess loses a file in silence, and loggers' clocks stand still. |
| A list on the machine of what it has put | It knows nothing of retractions or losses, and on a gateway it confirms guesses (K37). |
| Read the earlier version back | It needs no new field, and downloads the 6 TB. |
| **A keyed digest inside the label** | Chosen. It costs a laptop's object 11 bytes, and a gateway nothing. |

Only a machine that can read does this, so a gateway's card learns nothing. The key is the laptop's own, so a replaced laptop saves everything once more, as does the first `put` after the upgrade.
The file is encrypted while it is hashed, and that work is thrown away if it is unchanged. Reading it twice would spare that, but a pipe cannot be, and a file may change in between.

## When it is safe

The user may delete the original next. So the earlier version must be what the name reads as, with no doubt, after a certain read, and three live archives must claim it. One that is still in the outbox is read back whole.
In any other case the file is saved again, since that costs only room. So a laptop with no link saves again what it has sent already, and [what an earlier process left unsent](attack-on-losses.md#three-choices-among-the-mends).

A new name never waits for the network. At first each cost a look in the catalog, and 5,000 files of 1 kB took 3.6 s instead of 1.3 s, on a busy machine. So one look now serves all the new names up to the next known one. Leaving out those 5,000 took 18 s there. One certain read serves for a minute, since only this machine writes under its station.
Standard input, and a tar entry with no time, are always saved: a heartbeat has the same bytes each time.

## A name that a tar stream repeats

`put` used to guess, from the entry's time and from whether the stream had folders, if a repeated name was a version or another file. left10 showed a wrong guess. Now it fails unless `--new-versions` says which.
It kept at most 50,000 names, and then began again, since a stream may never end. The rest are now [on the disk](bugs/left10-tar-of-files-that-are-being-written.md).
