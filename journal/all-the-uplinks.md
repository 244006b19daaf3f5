# All the uplinks: carriers, windows and moves

**The problem.** In `fast-links`, 120 cameras bring 434 MB to four archives of 120 Mbit/s and sixteen of 20. Two relayed copies need 9 s of all
those uplinks, and the p99 wait was 32.6 s. No line counted as [thin](choosing-archives.md), since speeds are believed only up to 64 Mbit/s. So four
fifths of the cameras stayed at archives with two fifths of the capacity, and each of those sent every byte on twice.

**The roofline.** Headers, acknowledgements, have-lists and analysts' reads leave about 90 MB/s for 868 MB, which is 9.6 s. No first copy can leave before 0.9 s, and
the last receipt follows the last byte by 0.7 s. So about 11 s is the least that this protocol can do.

## The options

| | Why not, or why |
|---|---|
| Believe higher speeds, so that referrals send all cameras to the four | It leaves two fifths of the capacity idle, and does nothing where the ratio is three. Argued, not built. |
| Always a chain | [A tie](first-three-copies.md) when lines are alike. It cannot shift load from a slow line to a fast one. |
| **The third copy leaves by whichever line gets to it first** | Decided for each batch, so it follows any mix of lines. An archive must still send once what it has taken, so it absorbs up to twice a fair share of gateways. |
| **Move gateways,** for what is beyond that | It costs a handshake, so it is kept for large differences. |

The third archive pulls from the carrier, and signs straight to the first. A receipt that came back along the chain could overtake its signer's
word that it had been consulted, on which the argument against stale receipts rests. This way the carrier needs no new code, either.

## What each step gained

Each row adds to the last, and is one run on packet links, on a machine with a load of 40 to 90. After the first row, live writes were cut to 16 s, and the figure is the
wait of the fifteenth slowest picture, from the logs. That is where the whole workload's p99 falls. Two runs of one build gave 15.4 and 16.8.

| | s | What the trace then showed |
|---|--:|---|
| Before | 32.6 | |
| Carriers, windows, and moves that wait for their receipts | 21.7 | Only 5 of 1,000 batches went through a carrier. |
| A `Pull` waits for a cold read | 21.7 | 370 did. But a gateway that was told to move stood idle for 4 to 9 s, waiting for receipts from the very queue that it was leaving. |
| A move waits only until its bytes have arrived. Pushes leave by age. Crowding is seen in the rate of uploads | 15.4, 16.8 | The fast lines ran at 80%. They were also being sent third copies, their downlinks were full, and some pushes to them took 10 s. |
| A line reserves as much downlink as it sends on. Fewer parcels go side by side | 20.7 | All lines were full from 2 to 8 s. But four archives had sent their gateways to the same slow one, which had yet to say that it was busy. |
| Any archive with uploads answers a crowded one. A move must leave its destination within a fair share | 13.7 | The fast lines run dry at 10 s, and the slow ones have three more seconds of their own uploads. |

## Wrong guesses

- **That a dropped `Pull` was rare.** It was dropped whenever the batch was not in the page cache, and on tmpfs that is always. Failovers had been
  falling back on a timeout and a second upload.
- **That a gateway's window bounded the queue.** A large object weighs 64 KiB in it, whatever its size. So an archive's window counts real bytes.
- **That turns among connections were fair.** A picture of 3.5 MB shared its line with every later one, and took 15 s. Keeping the place for one parcel was not
  enough, since fast partners have longer queues. Now the oldest push is first, and falls back as it is served, so a gigabyte cannot hold the line.
- **That spare downlink is the best rate less the present one.** A home line's best is never seen, so it looked no better than a full rented one.
- **That taking the best partner is best.** Twenty archives decide within the same quarter of a second, on the same figures. Both partners and moves are drawn by lot.

## What is left

- Two scenes in the simulator stay far from their floors, and we did not run them on the older code. On uplinks of 0.5 and 1.5 Mbit/s, small objects took 72 s where the lines need 27: the lines were
  full, but a third of what they carried was no copy at all. That was before have-lists were quietened. With one camera for each archive, on 2 and 6 Mbit/s, pictures took 42 s where the lines need 13. There each picture is more than a second of a line, and
  archives fetched copies that were still on their way.
- A crowded archive forwards nothing, so if it fails, the batch that was arriving crosses the radio again.
- A batch whose push had begun when its gateway moved may leave the crowded line twice.
