# H06: a bad sector in the outbox's cursor stops a gateway

**How it showed.** With one page of `outbox/cursor` unreadable, every start failed, though the other copy was intact.

**Cause.** The start wrote 61 bytes over the bad copy, for which Linux must first read the page.

**Fix.** `outbox/pages.rs` keeps both pages in memory, and writes a page whole if it refuses a part. A start that cannot read one moves the file to new sectors, if there is room. A start no longer fails
because it cannot bring the two copies level. A log of the outbox that cannot be opened (H09) stops no start either: it is set aside.

**Test.** `a_bad_sector_in_the_cursor_stops_nothing_even_on_a_full_disk`, for either page, while running and at a start. It fails without the fix. `a_gateway_whose_card_is_full_starts_and_sends_its_backlog`. `a_log_that_cannot_be_opened_stops_no_start_and_is_kept`.

**Cost.** A start that finds such a page first waits five seconds, in case the error passes.
