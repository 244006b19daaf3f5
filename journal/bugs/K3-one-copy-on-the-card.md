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

Status: current

Parity as the node stops would have left a running node's ten minutes open, and cost each `put` another reading of its file. So we built the second option after all (`store/outbox/bits.rs`).
A CRC is linear, so its difference names the one bit that would explain it. A record had a CRC already, and a large body's is now saved in its record. Other damage passes for one bit in about 1 of 2,000 records of 256 KiB, so a mended object must have its id again.
A search by the body's own hash tree would have needed no new field, but takes half a million hashes for each damaged group, whether or not it is one bit.

**Cost.** Four bytes on the card for each large file, a CRC over it as it is written, and nothing on the radio. Tests that provoke a loss now flip two bits.

**What is left** is a limit: a bad sector in a file that has no parity yet. Covering that takes a second sector and fsync before each save is confirmed.
