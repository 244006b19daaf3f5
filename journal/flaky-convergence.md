# A fault test that failed now and then

Status: a record of runs

**The problem.** `empty_old_and_rotten_disks_are_refilled` failed on a fresh machine. Played 96 times, eight at once on six busy
cores, it failed four times, in two ways. The nodes' folders were kept.

**Three times the analysts counted about 20 objects fewer than the archives, for the whole minute of patience.** The first guess
was a fetch that had stalled after the rollback. But the stopped analysts listed every object: only the count was wrong. An analyst
that lists a batch of which no archive has a copy shows an archive's count in place of its own, and asked for a fresh one at each
census that it took *unasked*, every two seconds. A `status` takes a census too, and put the next off. The lab asks twice a second,
so the count stood still for good, as it would under any dashboard. The system was wrong. Every census now asks, and
`an_analyst_that_lists_a_lost_object_keeps_counting_new_ones_however_often_it_is_asked` hangs without that.

**Once a saved object was on no archive.** The gateway had counted it as rotten. The lab had damaged it between its fsync and the
answer to its `put`, and excused only objects whose answers it already had. The lab was wrong. It now excuses the ids that it
damaged, whenever their answers come, and no others.

`scripts/repeat-fault-tests.py` repeats every fault test in this way.

## Every fault test, a hundred times

260 tests, 100 runs each, eight at a time on 8-core machines, at `d2d231f`.

| Failed | Test | Why |
|---|---|---|
| 39 | A stolen gateway's floods | Its offers kept the disk's queue full, so the archive declined honest batches. Each member now has a share. |
| 31 | Objects that are lost for good | Mostly, a gateway dialled its own archive as a witness, and the second connection hid the first one's offer to mend. We first blamed the seals that a gateway now erases, and then its cold reads. Two runs failed in another way: the analyst never listed what was then lost. |
| 100 | A disk that stalls | Two changes disagreed on whether `held` counts what is not committed. It does not, and the test now checks that. |
| 100 | The program heeds no plant | The test read a file that is not packed with it. |
| 7 | An empty archive refills from several peers | A peer that had once said `Later` was left to rest for most of the refill. Its rest now ends when it has answered. |
| 2 | A full roster | A gateway passed 32 MiB. A release build did too, and is now smaller. |
| 2 | A full archive signs nothing | It signed late, for what was durable. The test now lets those receipts arrive before it counts. |
| 1 | Rotten disks are refilled | The lab rotted an unsent object, and then called exit 3 a breach. It now writes that object off, as an operator must. |
| 1 each | The fewest copies first; 2 GiB in little memory (the analyst took 64.4 MiB); a garbage rewrap is undone | The sections below have the causes. |

A second hundred, at `a38d6b3`, was stopped after about three quarters of the tests. It caught a new fault: the cure for
[a near liar](simulation.md) kept a gateway that is nudged every two seconds from the only archive in reach, in 12 runs. A nudge now
ends that wait. These still failed now and then, and the next section has their causes:

- **Objects that are lost for good, 4.** An analyst counts copies from claims. If all three holders roll back before it has listed
  those batches, it forgets them with no alert. Making the test wait for the listing was refused in review, since that hides the fault.
- **A roster full of made-up machines, 3,** at about 33 MiB in a test build; **2 GiB in little memory, 1;** and **the fewest copies first, 1.**

## Finding the causes

Three runs to a core showed in minutes what one had shown once in a hundred. Printing the figure behind a failure did more: two of
these tests had been passing by a hair every time.

| Test | Failed | Cause | Cure |
|---|---|---|---|
| 2 GiB in little memory | 1 of 2 | A read's window could reach 48 MiB, under a bound of 64. With 16 MiB it still failed 2 of 30: each thread's heap kept its own peak. | 16 MiB, and one heap. It takes 44 MiB. |
| The fewest copies first | 1 of 200 | About 600 safe objects went first in most runs, against a limit of 750. A new archive left the scarce ones for a second to a relay that could not be coming, and asked for megabytes of the others meanwhile. | No such wait just after meeting an archive. Under 150 went first, in 8 runs of 8. |
| A roster full of made-up machines | 27 of 100 | A start worked out the roster twice, and two frames in one turn kept three rosters in memory. With those mended, 2 of 100. | Also a sorted list of grants in place of a map. It grows by 10 MiB, and did by 12 to 15. |
| A range of a packed file | 2 of 24 | After 100 ms of silence a read asked another archive for all that it had on its way. | A query's patience grows with its bytes. |
| Rot on every archive | | The test assumed that one object's batch had three objects. | It takes the fullest batch. |
| Gathered rows' date | 5 of 100 | A stop came between a row's save and its cursor, so no row was gathered. | A shutdown lets the round end. |

**Wrong guesses.** We blamed the roster's memory on holes in the heap, but `MALLOC_MMAP_THRESHOLD_` changed nothing, and a heap profile
showed three live rosters. For the analyst we made the opposite mistake, and took the window for the whole cause.

**An analyst at 534 MiB** had the same cause. Four analysts followed one rough drain of 2 million objects from 962 gateways. The two
with a heap for each thread took 324 and 322 MiB, and the two with one heap 199 each, for 7% more CPU. We did not see 534 again.

**Objects that are lost before they are listed.** A node now keeps the positions that it has counted on three archives until it lists
them. If the claims go, they are counted with no copy, stop reads, and can be written off. Counting only what is listed would have been
less code, but an analyst that is behind would then report no loss at all. One archive's word is not enough, or a liar could leave
an alarm behind it.

**487 objects known and not held** was two faults. The lab wanted an archive to hold all that it knows of, even what was destroyed
before it was replicated. With that mended the new test passed once, and then failed 60 of 100: the survivors had each heard
different last words from the dead, and those were part of their digests for good. Hearsay was also taken only if it ended
later, so the backlog behind a jump was dropped. It is now added up, and left out of the digest. Making all members agree on hearsay
would need analysts to tell archives, and a liar could keep them from ever agreeing.

**The two erasure seeds** replay at `0b27b38`. In 94032 an archive lost power with a batch half written, whose other copies were
then lost, and the check allows `damaged` only after rot. In 95261 an archive that only dials had a batch and two capsules that no other had, and
no analyst hears what it wants rewrapped. Neither lost anything that was replicated, and both have been mended since:
a [torn batch](damaged-outbox-end.md) is told from a rotten one, and archives speak to analysts for those that only dial. Of
5,000 more seeds one failed, 98870, and there the check was wrong: a failed fsync rightly took back a capsule that the archive had never claimed.

**A third, 4185 at `b6b90a5`, kept one object from ever being replicated.** An archive that garbles bodies was cut off halfway through a
small batch, at each of the others in turn. They offered those bytes to the gateway to resume from, and then refused the gateway for
the hash. The liar left new ones every few seconds. Small bodies are now kept only if their producer sent them.

## The third hundred

272 tests, 100 runs each, three to a core, with the first five cures above. Five tests failed: the stranded objects' (60), the
gathered rows' (5), and these three, once each.

- **A `sync` that never ended,** after a restatement. It needed one more visit, its archive had just been put out, and nothing
  dialled another for an hour. Our first guess was a visit cut off before the next tick. That gap was real, but 27 of 1,800 still hung.
  A `sync` that lacks a visit now makes one due, and none of 480 hung.
- **A third version of a watched file.** A kill between a row's save and its cursor saves the row again, and the file as it then was
  stays listed. The test now counts versions exactly after clean stops, and checks their bytes after kills.
- **A row in a gateway's memory.** A scan had split one write in two, and the test looked while the second half was being packed.
  It now waits until the file reads whole.

## The last three

Each had failed once, and was listed as not understood. One was a fault in the product, and two were in the tests.

**The recovery phrase left a capsule shut.** The test had passed 1,900 times since its one failure. On a disk in memory and a busy
machine it failed 9 of 400. We first suspected rewraps that reach an archive ahead of the roster that they name. But `recover keys`,
run again on a mesh that had failed, said "3 capsules" of four every time. The laptop had been killed between writing a batch and
writing its capsule. An analyst reads with the archives' capsules, so nothing fetched its own copy again, and `recover keys` went
through its own copies and reported success. The check on other analysts' rewraps had the same blind spot, so garbage could
outlast the grace period. Both now take a laptop's copies for a cache: the batches say which capsules there are, and an archive
supplies those that are missing. `recover keys` also counts what it could not recover, and says so. Making an analyst fetch such a batch
again would have needed a third shelf in the store, and would leave the answer wrong until it had.

**The thief opened `saved-offline-0`.** The old assertion could not say whether the promise was broken, so the wiretap now notes,
under the engine's lock, whether the gateway had seen a removal when each byte left. The test failed 8 of 1,299 runs with that. In all eight the
object was saved just after the link was cut, while the socket still had room, and its batch went into the dead connection before the
admin had signed any removal. After the removal the gateway signed it again under a cover, and the thief opened nothing with that or with the
archive's disk. So the promise held, and the test was wrong to hand the thief what was published earlier. It now gets all that left
after the removal was seen, and every archive's disk, and a second test makes the race happen every time.

**The promises' small run did not settle.** Its record was gone, but the kernel's log was not. Two gateways' disks had been halted for a power
cut, and were not unmounted until the run ended 195 s later. A script beside the run had made a mount namespace, which holds a copy of every
mount. `umount` then succeeds, and mounting the image again gives the same halted file system, which refuses every write. The nodes were right
to save nothing. A disk that comes back halted now moves to a copy of its image. Giving the run a namespace of its own was shorter, but it would
have done the same to every other test's disks. Fourteen runs at once also showed that two could choose the same addresses, so each now
claims its own. A run that fails keeps its record, logs and folders.

## The fourth hundred

358 tests, 100 runs each, twenty at a time on 8-core machines, at `3465152`.

| Failed | Test | Why |
|---|---|---|
| 8 | Repair fetches each byte once | A spare that refilled before its first housekeeping was sent [padding](first-copies-first.md). Our first cure, looking at each have-list, changed nothing. |
| 6 | A full roster fits a gateway | The roster held each retraction [twice](threads-and-memory.md). |
| 1 | An object rots before it is sent | The test was wrong, by our reading. It could write its rot to the file's staged name, just after that had gone. |
| 1 | Marks that confirm a guess | The test was wrong, by our reading. It counted an empty part as a row. |

Neither of the last two was reproduced. Someone who had not written those changes read them, and found the tests as strict as before.

The driver for separate machines then failed 16 of 96 runs on loopback, with two digests. A gateway's count includes what only a dark archive has claimed, so the
survey stopped syncing it too soon. It now surveys the archives first, within the same 120 s. Of 96 runs, 24 at once, none failed in that way. One did not start,
probably because two runs had chosen the same ports.

## The read of 2 GiB, again

That test failed once more, in one of three full runs on a busy host. The laptop took 64.7 MiB, under a bound of 64. We lowered the window from 16 MiB to 12, and left the test alone.
By the reasoning above that saves 4 to 8 MiB. It costs speed only on a gigabit link with a round trip of over 100 ms. We did not trace what else has grown since the laptop took 44 MiB.
