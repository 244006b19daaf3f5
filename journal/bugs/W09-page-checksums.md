# W09: a flipped bit in the catalog gave an older version

**How it showed.** Flips in page headers and cell pointers hid rows, in the catalog and in the pins, and `verify` passed the pins.

**Cause.** Rows had checksums, and pages none.

**Fix.** `database.rs` is a layer under SQLite that keeps a CRC in the last four bytes of each page, in the database and in its log. A page that fails gives `SQLITE_CORRUPT`. The catalog is then rebuilt. The pins cannot always be fetched again, so the rows that are intact move to a new file, and the walks start over. Files from before take the same two paths. SQLite's own `cksumvfs` is not in the bundled source.

**Test.** `a_flipped_bit_in_any_pages_count_of_rows_loses_nothing_that_is_pinned_past_a_verify` could not read a pinned file without the fix. `no_flipped_bit_of_a_pages_header_or_pointers_changes_an_answer` lost every version of a name without it, and `what_was_pinned_before_pages_had_checksums_is_kept` covers old pins. On a real laptop, 10,000 flips in page headers and pointers, 1,000 anywhere and 1,000 in the log all gave the right answer.

**Cost.** Both formats change. An old catalog is rebuilt, so until there is a link it has only the names that are pinned. Mending the pins needs room for a second copy. The layer is `unsafe` code, and only one process can have either database open.

**Attacked.** A laptop of the release before, with pins, was stopped or killed, upgraded with no link, and read all that it had pinned. One hole was found by reading: if a node is killed after SQLite has copied its log into the database, and a bit of the log then flips,
SQLite replays only the log's start, over newer pages. `replay.rs` now works out where SQLite will stop, and calls the database damaged if it has a page from beyond there. A log that a power cut has torn was never copied, and costs no rebuild.
Without that, `a_flipped_bit_in_a_log_that_was_being_copied_does_not_mix_old_pages_with_new` opened the mixed catalog. The pins take the same check, which has no test of its own there. It costs one more read of the log after a kill.

Later, a killed laptop had 123 single bits flipped in its two logs, and was read with no link. The catalog's changed no answer. The pins' cost the two versions that had come since the last `sync`: the read said that
it gave the file as it was before, and the next `sync` fetched them again.
