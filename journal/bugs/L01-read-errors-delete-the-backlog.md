# L01: a moment of read errors deletes a gateway's backlog

**How it showed.** A card failed its reads for a fifth of a second as the link came up. The gateway took its whole backlog for rot, and deleted it. Every byte was intact.

**Cause.** A read error and a failed checksum were one thing to the outbox, and it deleted files by a cursor of positions. So whatever moved the cursor wrongly was a loss: L03, L04 and L11 too.

**Fix.** `store/outbox/gate.rs` is the one place where saved data is deleted. Whatever the cursor passes is read again, before anything is called replicated. An object may go only if a batch with
three checked receipts names its id, if its bytes were read and fail their check, or if it was written off. Any other log is set aside (`aside.rs`), and `sync/publisher/strays.rs` sends
what is intact in it, at its old position. Couriers export that too, and bring its receipts. After a restart the store gives the proofs again. What it lacks is asked about before it is sent. A node that follows archives may list batches of its own that lack receipts, so its store is believed only for positions that had landed.

A read error is now told from rot. The cutter waits three seconds for it to pass, and then goes on. What it hid is counted as *unread*, and never written down as lost, so the alert ends by itself when the file reads.
An analyst reports that end too. If it then reads as other bytes, it is counted as rot. Nothing that was read ahead during an error is kept. A start waits up to five seconds for the cursor's file, and for as long as no file in `data/` can be read from the medium. After a minute of that it fails, and has changed nothing.

The other ways in which the outbox loses bytes have these proofs:

| What | Its proof |
|---|---|
| Held rows are replaced | The replacement is durable before the rename, and the cursor has passed none of them. |
| A torn end is cut off | It lies beyond the noted reach, so it was never confirmed, and all of it could be read. |
| A body is deleted with no receipt | It fails its hash, or no log is left that could have its key, or it lies beyond all that any log could hold. |
| A capsule is blanked in a log that is set aside | Everything under it was read, and nothing there is left to send. |

An earlier design renamed large bodies too, and counted unread objects as lost, to call that off later. In 2 of 20 runs with kills it left a false alert, or bodies that no log
accounted for. The causes were not traced. This design keeps neither kind of state: the alert is worked out from the files, and a body goes with its log. One of its own first twenty runs still left a false alert.
The simulator then showed how that can come: a body is deleted with proof while its log is set aside, a restart loses the proof, and the body passes for one that has vanished. Such a body now leaves an empty file. So does one that an earlier process deleted before its log was set aside: without that, one seed still failed 3 runs of 6, and with it none of 18.

**Test.** `outbox/tests/gate.rs` and `publisher/tests/strays.rs`. With the gate trusting the cursor, or a read error taken for rot, they find the objects gone.
The simulator checks at each deletion that the object was found on three archives. `--cards` adds read errors that pass and sectors that stay bad. Its planted tests catch `take-errors-for-rot`, and show that
a cursor that skips objects (`skip-objects`) loses nothing unless the gate is taken out too.
With the separate cures of L03, L04 and L11 taken out, real gateways lost nothing in the cases that first showed those. After L04 a false `saved_lost` stood until `write-off`. With the gate out as well, all four cases failed.

**Cost.** Each log is read twice, mostly from the cache. Each bad sector holds up sending for three seconds. A gateway whose card was too full for its own copy asks again about part of a log after a restart.
A log with a sector that stays bad keeps the seal that its unread objects are under, until `write-off`. If that sector held only objects that were replicated, nothing can show it, and the alert stands all the same.

**Put back in the simulator.** It never held rows or met a courier, so it could not find L02 to L04. `--mishaps` now plays each. It finds `rest-on-damage` (L02). It finds `release-held-rows` (L03) and `keep-twin-logs` (L04) together with
`trust-the-cursor`, and with the gate in place neither loses anything, though what L03 puts behind the cursor waits for the next start.
That showed a gap in the gate: with L04 put back, a save could go into a log that had been released. Such a log is now closed first. It has no shifts, so L11 rests on the experiment above.

**A start that has to guess.** One that can read neither the end of its newest log nor a note of that end must leave a gap as large as that log could hold. That later counted as rot.
The note is now in both of the cursor's pages, for one more page written at each save: `a_bad_sector_in_the_cursor_and_a_spell_of_read_errors_leave_no_gap`.
And the gap is on record as a guess (`outbox/gaps.rs`). Once that log's end has been read, and is whole, what it does not have is *unused*. The alert ends, and the gateway's signed report closes the hole for readers and for `recover read`.
If the end has rotted, nobody can know: the alert says "up to", and `sync` and `put` say "may have".
`a_gap_that_a_start_had_to_leave_is_no_loss_once_the_log_reads_unless_its_end_has_rotted` covers the outbox. `a_gap_that_a_start_had_to_leave_stops_no_read_once_the_card_reads_again` fails its `sync` without the fix.
Such a card signs a report of about 120 bytes at each later visit, whose signature an archive of an earlier build drops. KNOWN-LIMITS.md has the bounds.
Large bodies that were released still count as rot if neither copy of the cursor can be read.

**Attacked.** Six random runs on real processes and a card whose reads fail in spells, with kills, couriers and large bodies, from folders of the last two releases with backlogs. None lost an object. But a spell of seven seconds
across a start made it give up its cursor, which was intact. Three runs ended with a false loss that stopped every read of the station, and one with a false conflict. Hence the wait above, with which those four runs, and three more, ended with nothing wrong. It is what
`a_start_gives_up_nothing_while_the_card_reads_nothing_at_all` tests. A lost cursor also set the count of losses back, so that an old `write-off` hid new ones: `an_old_write_off_hides_no_new_loss_after_the_cursor_is_lost`.
Of 4,000 fresh seeds, half with `--cards`, two failed, both by H28. After that fix none of 2,500 more did.
