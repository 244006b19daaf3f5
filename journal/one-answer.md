# One function for what a name reads as

Status: replaced in part by [real doubts](real-doubts.md), for which doubts refuse a read

**The problem.** `get` warned that a later version was suspect, and `get -r`, `ls`, S3's listing and Python did not. Each took the
file's doubts apart, and kept the kinds that its author had thought of. A listing did not ask for them at all. And three things
were no doubt anywhere: a suspect part in the middle (rows 1, 2, 3, 4 read as 1, 2, 4), a retracted one, and a file of 42 MB of which
only the first 16 MiB had been saved again. Scripts that use two features at once found all of these.

**The design.** `reader/resolve.rs` chooses the version, and gives it only as an `Answer`. The one way to its value is
`tell(user)`, where `user` is standard error or an HTTP header. A doubt about a file carries the file's name, so any caller can print
it with no knowledge of its kind. A new kind then reaches every way of reading with no change to any.

| Option | |
|---|---|
| `(File, Doubts)`, or `File::doubts()` | What we had. Six callers, and four dropped some. |
| A value that panics if it is dropped unread | It finds the mistake only when a test has a doubt at that very place. |
| **`Answer<T>`, opened by `tell`** | Chosen. To drop a doubt takes `despite_doubts`, which only tests and code that shows nothing call. |

**A listing does not go through a file's parts** unless some could be hidden or another disk has written to it. A row a minute is
half a million parts a year, and `get -r --follow` lists twice a second. It makes the same choice of version, by the same code.

It costs something: `ls` of 50,000 names went from 0.26 s to 0.48 s in a test build, since it now looks for each one's conflicts. (The
proof of order changed between the two measurements too.)

## Parts that are missing in some way

| | Options | Chosen |
|---|---|---|
| A suspect part | Cut it out and warn; a gap of just its bytes; as if it had never come | The last. S3 clients show no warning, so it must stop the read. And its marks are the thief's word, which could join two histories. |
| A retracted part | A gap; cut it out and warn | The second. An admin retracts a bad row in order to have a file that reads. |
| The start of a long file | Exit 3; the start, with a warning; the version before | The version before, while that is longer, and a warning either way. Over a radio the rest can take a day. |

Nothing in the parts showed that more was to come, so the label gained a flag. It costs one byte in every 16 MiB.

We first meant to fall back on the version before for a gap too. But a gap is also what an ordinary backlog looks like, and in a flood
`--range -4096` must give the newest rows, and not yesterday's. So a gap still exits 3, and says where the earlier version is.
The test of every feature together then removed a gateway in the middle of that, and the name exited 3 for good. No newer rows come from a
machine that is out, so there the name does fall back.

## A copy in a folder

[The stamp](folders.md) had six digits of the version's id. That is one chance in a million for an accident, but a thief chooses its
size and time, and can try a million ids in seconds. Its copy would then pass for the honest version for ever. The digits now come from a
secret of the laptop's, so a thief has one blind try. A manifest would give certainty, and lost for the same reasons as before.

To keep replaced copies beside the new ones was rejected: the mesh has every version already, and a thief's rows would stay in the
folder under a new name. `get -r` compares the old copy as it writes the new one, and names the file.

## Python

It listed a name, and then read that version by its id. So it warned of the station's other files, as a listing does, and missed what only
a read by name finds. `ls --exact` now opens the name just as `get` does.

### With no link

Each call is a process, and each waited two seconds for archives whose packets vanish: DuckDB took over a minute for four pinned files.
The node could remember on disk that it had just found nobody. But then every `--stale` read would go on saying so after the link had
come back. So the memory is in the one caller that makes dozens of calls for one answer, and it passes `--no-wait`.

## `If-Unmodified-Since`

Comparing dates passed a client that had half of a version which was then retracted, since the name went back to an older date. To
refuse it always would stop such clients for good. It now holds only if no other version has a date that the client could mean.
`If-Range` was ignored, so a resumed download could join two versions.

## S3 refuses what `get` warns of

The doubts reached S3's header, and no ordinary client shows one. The test of every feature counted the header as a word, so it passed.

| Option | |
|---|---|
| Refuse every doubt | One dark archive of thirty, or any gateway with a backlog, would stop every query. |
| Leave doubtful files out of listings | A query would then lack whole files, in silence. |
| **Refuse if something published may be left out** | Chosen. A backlog on its way is no worse than a gateway that has not called yet, of which no read can tell. |

It costs most with three archives dark, when S3 stops until `--s3-despite behind`. A single switch for all doubts was rejected for that reason: whoever
turned it on for dark archives, or for one retracted row, would lose the rest. Refusing a `HEAD` gave only "409 Conflict" in `aws s3 cp`, since it has no body.
So the `HEAD` is answered and the `GET` is refused. Some clients take the version's id from the `HEAD`, so it has none.

Python did warn, but only once for each text in a process's life, which in a notebook is days. It now warns once in each query.

## Six digits are not certainty

A copy now also has its version's whole fingerprint in an extended attribute. That was first rejected since it survives an edit, and many disks have none.
Beside the stamp neither matters: the time shows an edit, and a disk with no attributes is no worse off than it was.

## A pin that is a moment behind

A batch is listed before its pin has fetched it, and the link can go in between. To list only what is kept would make every read on a laptop wait for its pins.
Instead a read with no link chooses its version among the objects that are on the disk, and says that there is newer data.
