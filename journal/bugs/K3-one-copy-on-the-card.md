# K3: one flipped bit loses a saved file that is not sent

**How it showed.** A model that tested the known limits flipped one bit in a gateway's outbox. The loss was reported, but the file was gone.

**Cause.** An unsent object had one copy. These cures were argued, and not timed.

| | |
|---|---|
| Parity in each save | It must lie on another sector than the row that it guards. So a row of 200 bytes would take 4 kB of the log, or a second file and fsync. |
| Undoing a flipped bit by its record's CRC | It needs no room. But it does nothing for a bad sector, nor for a large body, which has no CRC. |
| **Parity for what has to wait** | Chosen. A card rots over days, and most objects leave it within seconds. |

**Fix.** One of [the duties](../confirming.md#one-list-of-duties) writes `outbox/parity-NAME` for each log and large body that waits (`store/outbox/mending.rs`). It does so a minute after a start, and then every ten minutes.
A read that meets damage writes those sectors again, if the result has the CRC that was noted. That mends any four sectors in a row in each 256 KiB. Capsules are left out, or the parity would keep a seal that has been erased.

**Cost.** A sixteenth more room for what waits, which a full card gives up before it refuses a save. A log that still grows has up to 270 kB of parity written again every ten minutes.

**What that left.** An object had no parity for its first ten minutes or so, and the bug's script rots it at once. A gateway that only ever runs `put` and `export` has none, and a log that is set aside is not mended.
To close the window, write the parity as a node stops, and soon after each save. About twenty tests provoke a loss by a small damage just then, and would need a larger one first.

**Tests.** `store/outbox/tests/mending.rs`, and `settled/parity1_*.py` on real processes.

## One bit, from the moment of the save

Parity as the node stops would have left a running node's ten minutes open, and cost each `put` another reading of its file. So we built the second option after all (`store/outbox/bits.rs`).
A CRC is linear, so its difference names the one bit that would explain it. A record had a CRC already, and a large body's is now saved in its record. Other damage passes for one bit in about 1 of 2,000 records of 256 KiB, so a mended object must have its id again.
A search by the body's own hash tree would have needed no new field, but takes half a million hashes for each damaged group, whether or not it is one bit.

**Cost.** Four bytes on the card for each large file, a CRC over it as it is written, and nothing on the radio. Tests that provoke a loss now flip two bits.

**What that left** was a bad sector in a file that has no parity yet: for ten minutes, and for good on a gateway that only runs `put` and `export`.

## Parity within seconds, and as a gateway stops

Status: current

A gateway now gives parity to what it has saved once that has waited ten seconds, and to all that is new as it stops (`node/src/save/protecting.rs`). A lone `put` is a node that stops, so its files have parity before it exits.

| Option | |
|---|---|
| Parity before each save is confirmed | It closes the window. But each row would cost 17 kB and a second fsync, though most leave within seconds. Not built. |
| Only when a log has grown by an eighth | It bounds the wear, but leaves a small file in a long log bare for ten minutes. Not built. |
| **Ten seconds after a save, at most once a minute** | Chosen. What the link takes in time costs nothing. |

Rows that are held for gathering start no such round. They are replaced again and again, and their logger still has them. They get parity with the next round, or [before their original is deleted](lim9-deleting-unsent-files-leaves-one-copy.md).

**Cost.** With no link and steady saves, a log's parity is written anew once a minute, and not every ten: 17 to 270 kB and an fsync each time. A stop, and so a lone `put`, takes one more reading of what it saved, and an fsync for each file of the outbox that it wrote.
Tests that provoke a loss now take the damaged file's parity away too.

**What is left** is a sector that goes bad in the first ten seconds, or the first minute under steady saves. If the power goes in that time, it lasts until a minute after the next start. A card with less than 32 MiB free gets no parity, and a laptop still waits ten minutes.

**Test.** `K3_bad_sector_loses_what_was_just_saved.py` in `testing/known/settled`. The script in `bugs` shows what is left, and is expected to fail.
