# W95: a kill during a gathering parted a file from its deleted rows

**How it showed.** Under `--watch-delete`, with no link, a file was deleted and made again. The gateway was killed just after it had gathered the held rows.
Every part arrived, but `get` gave 99 of 5,599 bytes, with a lasting warning. A tester who checked a record of clients against the promises found it.

**Cause.** The outbox had shrunk, so the cursor was ahead of it, and started over. The deleted rows were then taken for lost, though they lay before the held ones.

**Fix.** A cursor keeps the position at which its deleted rows end. If the outbox has that, before any that is held, the file is saved again after them (`Cursor::start_over_after`).

**Test.** `deleted_rows_stay_in_their_name_if_the_outbox_has_shrunk_to_no_less_than_them` failed without the fix, and so did the tester's script.

**Cost.** A cursor gains a field. One from an earlier build lacks it, and parts its file as before. So would a file whose deleted rows were themselves among the held ones, but held rows are gathered or let go before any deletion (`watch/round.rs`).
A developer tried that on real processes, with no link: ten stops and kills after a deletion, with the rows gathered and not. Each file read whole, with no warning.

**Attacked.** A tester read the change, and reran the script that showed the bug, which passes. No other moment of a gathering was tried.
