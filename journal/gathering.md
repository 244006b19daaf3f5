# Gathering rows: hold them at the end of the outbox, and replace them with one rename

**The problem.** A logger writes a row every 15 minutes, and each became an object. One row hardly compresses, and its
object costs about as much as it does. But a row must be durable at once, for the logger may truncate its file, and a
gateway cannot open what it has sealed. These options were reasoned through; only the last was built.

| | Fails when |
|---|---|
| Wait, and save rows only when the link returns | The logger truncates or deletes its file meanwhile. |
| Keep the rows in memory too | The power is cut. And a running gateway's memory would hold its past. |
| Save as ever, and have the publisher skip what a later part covers | The log gets holes, and readers take a hole for a loss. |
| A second log with no positions, moved into the outbox if need be | A restored image moves the same objects again, to other positions, and they count twice. The move is two commits. |
| **The held rows are the outbox's newest log** | Chosen. They have their positions from the start, so `ls`, `status` and rot work as ever. Gathering renames another file over that log. Giving up is one record. |

**Its price** is that it is all or nothing. If one file has lost its held rows, all files' go one by one, as they always
did. And any other save ends the hold, so a site that takes a photograph every hour gathers four rows at a time.

**Measured.** 96 real TOA5 rows, 19,051 bytes, logged one at a time with no link, and then `sync`: 7,875 bytes sent and
received, against 8,081 for the same file saved with `put` on another gateway. That is 0.97, where 1.3 was wanted. It is
one run on loopback, in bytes above TCP, and both include a handshake and a capsule. `answers/gathering.rs` repeats it.

**A wrong guess.** We meant to hold only the rows after the first, so that the publisher would have something to dial
for. That row's capsule, from an earlier process, would have cost 2.5 kB: a third of the day.

**Since mended,** by a note for which room is set aside. If the card is too full even to record that rows were let go, a restart holds them again. Gathering them after
they were sent then forks the log. Nothing is lost, but a read may warn of a conflict.
