# W67: a backup that was copied over a crashed laptop gave old versions in silence

**How it showed.** A tester of the core found it. After `cp -a backup/. dir`, `get` gave an old version, and "not found" for a new name, with every archive up.

**Cause.** The backup replaced `catalog.sqlite`, and left the write-ahead log of a later crash. SQLite replays any log that is sound in itself. So the page that says how far the catalog has got was new, others were old, and each had a good checksum.

**Fix.** Each transaction leaves a stamp in the first page, which names the one before (`store/replay.rs`). A start believes a log only if it goes on from the database's stamp, or has that stamp in it.
Otherwise the catalog is made again. The pins' database and the store's index could be mixed in the same way, so the one check serves all three. The index thereby also gains the check for a log that has rotted.

Making the catalog again after every crash would have been simpler, but a laptop with no link could then not read its pins.

**Test.** `a_backup_that_is_copied_over_a_crashed_laptop_hides_no_later_version` read "old" without the fix. `a_log_goes_only_with_the_database_that_it_began_from_or_has_been_copied_into` tries the check itself. The tester's script passes.

**Cost.** One more page in the log for each transaction, and a start reads the index's log once more. A wrong log passes by chance once in 65,536 times, and one that an earlier build wrote has no stamps.

**Attacked.** A tester copied 64 backups, of stopped, killed and paused nodes, over a crashed laptop with pins or a crashed archive, and every answer was right.
But all backups of an earlier build have the same stamp, none, and so went with the first log after an upgrade: `get` again gave an old version. A start now stamps such a database, and empties its log (`stamp_if_bare`).
`a_backup_from_before_stamps_does_not_go_with_the_first_log_that_has_them` failed without that. It costs one checkpoint for each database, and is put off while the disk is full.
