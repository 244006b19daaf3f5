# Telling a rotten end of the outbox from a torn one

Status: current

**The problem.** A restart cut off whatever followed the newest log's last intact record. Damage over both the
last objects and their commit record so lost saved objects without a word, and one failed read was enough to
destroy them. A reviewer saw it; `rot_over_the_last_objects_and_their_commit_is_counted` showed it.

**Options.** None was timed.

| | |
|---|---|
| A second fsync for each group | Exact, but it doubles the wait of a save. |
| Guess from the bytes: a tear has zeros | A dead sector often reads as zeros too. |
| Refuse to start on a read error | One sector would strand a gateway that nobody can visit. |
| Note the end elsewhere, after the save is answered, with no fsync | Chosen. The note can lag, but never lead. |

**What is left.** If the power fails before the note reaches the disk, and that same last group then rots, it
still passes for torn. If it cannot be read instead, it is kept, and every position that its bytes could hold
counts as lost, which may be too many. Counting one would be wrong: were the sector readable another day, its
objects would hide the new ones at the same positions.

## Second try: a kill was enough

The note was written when the queue of saves ran dry, so a gateway that was killed in a stream of saves had none, and a
restart did not write one. Rot at the end of that log then lost 120 confirmed objects while `verify`, `sync` and
`status --check` passed. Now the note is written after each fsync and before its answer, and again at each start. It
costs one write to a page that is already dirty, and no fsync.

That leaves the power cut, which is the case that matters: it is when cards damage what they wrote last. With one fsync
nothing on the disk can say whether the fsync returned, so some error is unavoidable, and the choice is which.

| A bad end that no note covers | |
|---|---|
| Call it torn, as before | Silent loss. |
| Call it lost | An alarm after most power cuts that strike during a save. |
| Write the last group twice | Nothing is lost to one bad sector, but each save writes double. Not built. |
| Call it torn only if the file *stops short*, inside a record | Chosen. |

File systems that store an append's bytes before its length, as ext4 does by default, tear a log by leaving it short. Bytes
that are there and wrong are therefore rot. Elsewhere, or in ext4's narrow window for extents not yet marked as written, a
power cut during a save can raise `saved_lost` for objects that were never confirmed; `write-off` ends it. The count is
all that those bytes could hold, so the alert says "up to". What still goes unseen takes two faults: a power cut that loses
the note, and then damage that shortens the file.

## The same family, elsewhere

- **A loss was forgotten by a restart** until it was met again, so `sync` and `export` passed. The count is now a second note.
- **Rot in a large file was known only to the index**, and a rebuild counted the file as a copy again. Reading every large
  file in a rebuild would take a day on a full archive, and fetch all that is in a bucket. A list beside the index costs
  nothing until something rots.
- **A deleted or moved folder** took writes and fsyncs as well as ever. Each fsync that confirms something now ends with a
  look at the file's name. Worse, and found only while fixing that: once the folder was renamed its logs read as missing,
  which counts as rot, and the cursor, still open, was moved past them. So a folder that has gone gives its own error, and
  never "not found". An archive then hangs up. Exiting would also have been honest, but a service manager would restart it
  empty, and nobody would learn why.
- **A large file could outlive its record** in a power cut, and fill the disk unnamed. Sweeping such files up would delete
  good ones whenever a segment was unreadable for a day, so a file now waits in `uncommitted/` until its record is durable.

## Fewer fsyncs

A gateway that drained after each row deleted its log each time, and so paid for a new one (its name's fsync, and the capsule
twice) and for a durable cursor. But a cursor needs an fsync only when files are deleted on the strength of it: one that a power
cut sets back costs a question to the archive, and no data. So a short drained log now stays open while its capsule is in use.
Over 20 watched rows of 100 bytes, each replicated before the next, the outbox and the store's copy went from four fsyncs a row to
two, and the whole gateway, with the watcher as it then was, from ten to eight and from 39 kB of writes to 24 kB. An analyst's
log still goes at once, since an analyst can open the capsule in it.

## Third try: the second fsync

A power cut that lost the note, and then damage that shortened the log, still lost confirmed objects without a word. We looked for a
cure with one fsync, and there is none. Whatever one fsync writes, in one file or in two at once, a power cut just before it returns
can leave the same bytes as damage just after. So the note now gets an fsync of its own, after the log's and before the answer, which is the
option that we first turned down. It is one for each group of saves, of a page that is overwritten in place. The test of a torn save had been
making its tear in a confirmed one, and so had demanded the silence.

A save whose note failed was at first confirmed all the same, with an alert. But the alert ends with the process, so a kill and a short log were
still a silent loss. Such a save now fails. It cannot be taken back, for an upload may have begun. Later saves first try the note again, and write nothing
until it is there: the watcher tries at each scan, and would otherwise fill the card with copies.

## What the second fsync also bought

Since the note is durable before a save is confirmed, a fault in the one group that follows it is a tear, whatever the bytes look
like. The rule of "stops short" had stayed on, and with it a false `saved_lost`. That group is now cut off at its first fault. If
another group follows it, the note is behind (as the first release left it), and the fault counts as rot.

## The same question on an archive

A power cut can keep a batch's record and lose some of its bodies. Nearly always another copy mends it within seconds. If none
was left, the archive said `damaged` for good, beside a true `below_three`.

| | |
|---|---|
| Note how far each commit reaches | Exact, but a write for every commit, on the storm's path, for the wording of a rare alert. |
| Call all damage beyond the index's checkpoint absent | After a kill or a rebuild, real rot could no longer be salvaged. |
| Guess from the bytes, and let the guess decide only the blame | Chosen. |

Ciphertext never has a sector of zeros. A batch that has one when it is first indexed is *torn*: it is salvaged and fetched as a rotten
one is, and `verify` counts it, but the background scrub and the alert do not. A wrong guess costs one alert, and `below_three` still stands.
