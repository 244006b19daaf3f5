# All the uplinks: carriers, windows and moves

Status: current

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
| A quarter of a line's uploads counts as queue, in deciding who carries | 14.2, 14.3 | No gain, so it is [left out](../experiments/README.md). In one run the largest camera was moved three times, and then kept to one batch by the word of a queue. |
| Instead: a gateway that has just moved stays, and a wide window overrules that word | 14.8 | 31 moves, where there had been 36 to 39. No gain in time. This build also has a log for each priority, and the load was over 100. |

Whole workloads, once each, with the row of 13.7 s, the warm standby and the quieter have-lists, at a load of about 100. *Before* is one run for `fast-links`, and the published figures for the rest.

| | p99 wait, s | Before | Link bytes | Before |
|---|--:|--:|--:|--:|
| `fast-links` | 13.9 | 32.6 | 1.072 | 1.145 |
| `home-servers` | 16.3 | 17.0 | 1.121 | 1.104 |
| `field` | 27.8 | 28.2 | 1.151 | 1.138 |
| `overload` | 85.6 | 88.7 | 1.131 | 1.122 |

A fresh write's p99 in `fast-links` went from 6.6 s to 3.2. Its targets, 12 s and 3 s, are both missed. The other three cost about 1% more bytes. That is about what the warm standby costs, but we did not separate the two.

## Wrong guesses

- **That a dropped `Pull` was rare.** It was dropped whenever the batch was not in the page cache, and on tmpfs that is always. Failovers had been
  falling back on a timeout and a second upload.
- **That a gateway's window bounded the queue.** A large object weighs 64 KiB in it, whatever its size. So an archive's window counts real bytes.
- **That turns among connections were fair.** A picture of 3.5 MB shared its line with every later one, and took 15 s. Keeping the place for one parcel was not
  enough, since fast partners have longer queues. Now the oldest push is first, and falls back as it is served, so a gigabyte cannot hold the line.
- **That spare downlink is the best rate less the present one.** A home line's best is never seen, so it looked no better than a full rented one.
- **That the next archive would know who has a moved gateway's batches.** In the simulator, gateways on a mesh of thin lines sent 1.23 times their bytes. We put that down to late have-lists, and the old archive now says so itself.
- **That taking the best partner is best.** Twenty archives decide within the same quarter of a second, on the same figures. Both partners and moves are drawn by lot.

## What is left

- Two scenes in the simulator stay far from their floors, and we did not run them on the older code. On uplinks of 0.5 and 1.5 Mbit/s, small objects took 72 s where the lines need 27: the lines were
  full, but a third of what they carried was no copy at all. That was before have-lists were quietened. With one camera for each archive, on 2 and 6 Mbit/s, pictures took 42 s where the lines need 13. There each picture is more than a second of a line, and
  archives fetched copies that were still on their way.
- The slowest pictures wait 5 s for their last receipts. A gateway may always have one batch on its way, and eight of those are already seconds of a slow line.
- A crowded archive forwards nothing, so if it fails, the batch that was arriving crosses the radio again.
- A batch whose push had begun when its gateway moved may leave the crowded line twice.

## The archives' processors: not built

One profile of a drain of 12 MB objects, on a busy machine, gave 9% to all hashing and 7% to all reading. The kernel took 53% in all, and copies in memory 8%. So hashing an object only once, as it arrives, could gain
about an eighth, where the target needs nearly twice the speed. Among live writes, signatures took over a quarter. But those batches come from different gateways, so one receipt for many would put a
proof of membership on each radio, while a lone row's bytes are being cut. Neither was built. [Later profiles](archive-processor.md) say more.

## Older scenes that failed once all was merged

- **Three thin archives alone have the data:** 44 to 54 s on three seeds, where the test allows 52. They sent 4,634 pledges, since every archive announced each piece that it had fetched. Having such pieces wait 8 s more
  while any archive has a queue gave 47 to 51 s. Each batch still left about twice. Offering have-lists every 0.4 s gave 45 to 53, and asking others for the pledges 48 to 53.
  [Sending repeats last](../experiments/carriers/repeats.patch) was worse, at 52 to 65. An unrelated change then made it 54 again. So those pieces wait 30 s, and the first copy that is not on a thin line is told at once.
  Together that gives 39 to 45 s on four seeds. The second alone had given 44 to 53.
- **An archive on 64 kbit/s raised `no_progress`.** It withdrew a stuck request, and then declined the next archive's copy as a duplicate of that one. So newer objects took the line, and the oldest starved. A withdrawn copy now keeps none out.
- **An archive that boasts of its line** lost all ten of its gateways in a storm, and gained five. As a slow partner it had given an honest archive a queue for a second, and that one's gateways struck it out. Only a queue of over six seconds does that now.
