# H06: one unreadable sector stopped a node for good

**How it showed.** With a bad sector in `data/keys`, an archive stored nothing more, or never started. With one in
`identity/envelopes`, a laptop never started.

**Cause.** Linux reads a page before it changes a part of it. The store overwrote each key record that it could not read, and took
the failure of that for a failed fsync. The roster is written over blocks that were set aside, with no other way to save it. Any
error in reading the envelopes ended the start.

**Fix.** A key record that cannot be read is fetched again, and its place is noted in the index and left alone
(`store/unread.rs`). An erasure that meets such a sector zeroes what it can, and is finished when the sector can be read. Writing
the whole page would have been simpler, but would destroy the records beside it whenever the error was a passing one. A roster
that cannot be written into its reserve goes to a new file. `identity/envelopes` is read sector by sector, set aside as
`envelopes.unread-N`, and written again from what is left and from the store; what was set aside goes on being read.

**Test.** In the store's `failing.rs`, `a_bad_sector_among_the_keys_stops_neither_a_start_nor_new_batches` and
`an_erasure_that_the_disk_refuses_stops_nothing_and_is_made_up_for` got `Failed`, and
`a_roster_is_saved_though_the_room_that_was_set_aside_for_it_is_bad` an I/O error.
`a_laptop_whose_envelopes_cannot_be_read_starts_reads_and_keeps_them_again` failed with "Input/output error".

**The watcher's cursors** had the same fault. When a slot of `data/watch/cursors` cannot be read, written or synced, all cursors are
written to a new file that is renamed over it, and a lost slot's file is saved again (`cursors_whose_file_can_no_longer_be_written_move_to_a_new_one`).

**Cost.** The index has a new kind of row, and `identity` may have files that were set aside.

**Attacked.** The first and last block of every file in an archive's `data` were made unreadable at once, twice over, with a kill between. It started each time, signed for new data, and held everything again.

## The outbox's cursor

**How it showed.** With one page of `outbox/cursor` unreadable, every start failed, though the other copy was intact.

**Cause.** The start wrote 61 bytes over the bad copy, for which Linux must first read the page.

**Fix.** `outbox/pages.rs` keeps both pages in memory, and writes a page whole if it refuses a part. A start that cannot read one moves the file to new sectors, if there is room. A start no longer fails
because it cannot bring the two copies level. A log of the outbox that cannot be opened (H09) stops no start either: it is set aside.

**Test.** `a_bad_sector_in_the_cursor_stops_nothing_even_on_a_full_disk`, for either page, while running and at a start. It fails without the fix. `a_gateway_whose_card_is_full_starts_and_sends_its_backlog`. `a_log_that_cannot_be_opened_stops_no_start_and_is_kept`.

**Cost.** A start that finds such a page first waits five seconds, in case the error passes.

**Attacked again.** The sector of the watcher's cursors went bad after `--watch-delete` had deleted a file. The next file of that name was saved, and the read warned of the earlier rows. When it went bad under a running gateway, which was then killed, the file read whole.
