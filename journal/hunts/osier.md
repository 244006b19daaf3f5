# What the tester osier tried

A model tester tried the changes to the publisher, the proofs of loss, the follower, the holder, couriers and the store, on debug builds and a busy machine. It found osier1, osier2 and osier3, which 2e17df333 does not have, and osier4, which it has too.

## The fixes

The settled scripts of keel1 to keel6, probe2, probe3, probe7, probe10, probe11, probe12, tally1 to tally5, tally7, tally8 and K43 passed with `--variants`, in 24 plays, on the build before the last. tally7 needed a second try to set up. ford9 and ford12 failed on that build, and passed on the last. The scripts of crest1, ford10, tally6 and tally9 were not played, nor the Rust tests of note25, crest2, crest3, lim7, lim8, lim18 and K10.

## What held

- Four runs of the recorded load had about 30,000 entries and 573 faults. They had 9 and 12 new archives with shares, and two mixed meshes, one of them with shares. No confirmed data was lost, and no answer was wrong. The checker flagged gateways' memory of about 33 MB, which was not judged, since these are debug builds. One run stood still in a blackout, as the first lead tells.
- Two random histories had kills, cards that were put back and a budget, with new and with old archives. All 98 syncs exited 0, and all 3,237 confirmed files read.
- Two random histories had archives put back from backups, kills and write-offs, with new and with old archives. Whenever `sync` exited 0, the files read. Three more, which also put the card back, led to osier4.
- With two of four archives only dialling, a loss was told, mended from the watched folder, and ended when the disks were back.
- A new gateway mended lost bodies on old archives, and a restored backup on mixed ones. An upgrade of a gateway beside old archives, after a stop or a kill, confirmed all.
- The budget was kept with nobody waiting, and by a new courier it was kept but for one trip. A damaged record was rebuilt with new archives.

## Changed tests

- `unlisted4` is as strict: it wants other words, and now also exit 3 and the alert.
- `left26_second_loss` and `well5` accept exit 3 in their set-up, for a loss and nothing else. Their verdicts are unchanged.
- `hub3` only removes the parity, so that its damage still counts. K43's script is only moved, and `restarts.rs` only gains a test.
- The test of a delta whose base is lost gains a step, and keeps its verdict.
- In the simulator's `losses.rs`, the rule for `Lost` is stricter. Its new story of a fork always leaves the gateway its copies, and saves nothing between the loss and the question, so it misses osier4. The rest of that file's changes were not read in full.
- The scripts of keel, probe and tally are not in 2e17df333, so they were not compared.

## Leads

- The load's seed 10, with 9 archives and `--copies 4`, stops reads and the drain for a whole blackout, with `list_unsettled`. It did so with the new program, with 2e17df333 and with both mixed. A dead archive is removed, and three of the other nine go dark within a second, while the other six lose power. Four of the former list's ten are then dark, which may excuse it. It has no script.
- A gateway that is rolled back to 2e17df333 with an unfound write was not tried. Nor were a day's darkness, `watch-delete` by courier, and a laptop as the producer of lost writes.
