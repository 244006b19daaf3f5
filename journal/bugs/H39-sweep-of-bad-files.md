# H39: more files whose loss stopped a start

**How it showed.** Each file of each role was given a bad inode in turn, on a real ext4, and then bad sectors; and each role was
started on a disk with no free block. No node started without `lock`, `run/lock`, the empty markers in `data`, `profile.json` or
`machine.key`, or if it had never been run before its disk filled. Reading the code then showed that an archive which mended a
large file with a bad inode would store nothing more.

**Cause.** A name with a bad inode can be neither opened, replaced nor removed. The profile and the key had one copy. The first
`run` needs a block for its folder.

**Fix.** Markers are known by their names. The folder is locked as well as `lock`, and stands in for it; so does `run`. Each start
keeps a spare of the profile, and of the key of a gateway or an archive, which is read only on an I/O error, with `disk_errors`
standing. A large file that cannot have its name stays in `uncommitted`, and is read there. The index makes way for `run`.

**Test.** `a_gateway_starts_and_sends_its_backlog_whichever_other_file_has_a_bad_inode` and
`an_archive_starts_mends_itself_and_takes_more_whichever_file_has_a_bad_inode` failed at the first such file, and
`each_role_starts_for_the_first_time_on_a_disk_that_is_full_to_its_last_block` with "No space left on device".

**Cost.** `identity` gains `profile.json.spare` and, but for a laptop, `machine.key.spare`.

**Attacked.** The gateway's sweep had left out `outbox/cursor`, whose bad inode stopped every start. It is in the sweep now, and `outbox/cursor.2` stands in for it.

**Stand-ins.** A bad inode for the catalog, the pins, a small file or a folder of `data` stopped that part, one for a laptop's keys stopped its
start, and one for the index left it in memory with no alert. Now `NAME.2` stands in for any such name (`platform/stand_in.rs`), and stays in use.
If a folder of the store can be read again, its files move to the stand-in. What can still be read of spoilt pins is erased. A laptop's keys have spares,
under the same passphrase, which go before it is set or changed. Each start names the bad inodes in `disk_errors`. The Python reader looks in the
stand-ins and in `uncommitted`.

The sweep now takes folders and a laptop too, and requires the alert, without which it failed. So did
`each_role_starts_and_sends_its_backlog_whichever_other_file_fails_every_read`, at a laptop's key.

**Still open.** A bad inode for the folder `outbox`, `data` or `identity` itself stops a start. A stand-in for `outbox` was tried: when the old
folder came back and the two were merged, an object of its backlog was lost. Not starting loses nothing.

**Attacked again.** With a bad inode for `outbox/cursor` and a backlog, a gateway was killed, and later had `e2fsck` remove that name.
Nothing was lost, and no read warned.

**The watcher's cursors.** They begin again as `watch/cursors.2`, and the highest number is the one that counts, so a name that can be read again never brings old cursors back. The files are saved once more, which costs radio.
`a_gateway_goes_on_saving_when_its_cursors_have_a_bad_inode` saved nothing without this.

**Attacked a third time,** with errors that pass. The stand-ins and spares had brought five ways to lose something. Each test named here is in
`answers/stand_ins.rs`, and failed before its fix.

- With a bad inode for a laptop's key, `passphrase` deleted the spare and then failed to replace the key, so no copy was left. A spare now goes
  only once its file can be read, and `passphrase` checks every file before it changes any (`a_passphrase_is_not_changed_at_the_cost_of_a_keys_last_copy`).
- When `pins` came back, it was erased in favour of its empty stand-in, link or no link. It is merged into that now, unless `unpin --all` has marked it
  `.unwanted` meanwhile. A list of pins that is missing, though objects are pinned, counts as damaged and not as empty
  (`what_is_pinned_outlasts_an_error_that_passes_and_what_is_unpinned_meanwhile_does_not`).
- A roster that came back stayed hidden behind the older one in its stand-in, and so would a note of a removal. Such a file is now kept as `NAME.earlier`,
  as is one that a start could not read, and each start takes in all of them
  (`a_removal_that_only_an_unreadable_roster_had_is_known_again_once_that_can_be_read`, and in the crate `sync`,
  `a_note_of_a_removal_that_was_out_of_reach_for_a_while_counts_again`). While such a note cannot be read, the gateway is as one whose card was put back (T05).
- `recover read` looked only in the stand-in, and wrote nothing from a sound folder (`an_archives_folder_that_comes_back_is_read_by_a_rescue_and_by_the_next_start`).
- Programs of the third version know of no stand-in, and would leave a spare key in the clear when they set a passphrase. The folder is now of version 4.
  Its marker takes no block, so a full disk still starts (`a_folder_is_closed_to_the_third_version_even_if_its_disk_is_full`).

From reading the code, and with no test: a store that cannot list `data` no longer guesses which folder is in use, and one file that cannot be moved to a stand-in no longer holds up the rest.

These held: an archive that ran on a stand-in for `segments`, `keys`, `large`, `files` or `held`, with the others dark, said that it was catching up, and had all its objects again afterwards.
Seals that a rewrap replaced while `keys` was out of reach were erased after the next start.

A start that fails for `data`, `outbox` or `identity` now names the folder and the cure, and changes nothing of the backlog
(`a_start_that_cannot_read_a_folder_with_no_stand_in_names_the_cure_and_harms_nothing`). The backlog cannot be reached then. It stays a known issue, since the gateway could
still save new readings somewhere, if only `outbox` or `data` is bad.

**Cost of that.** No earlier build opens a folder that this one has. With a bad inode for a key, the passphrase cannot be changed until `fsck` has been run.

**Attacked a fourth time.** Three holes, each with a test in `answers/stand_ins.rs` that failed before its fix.

- While `pins` could not be read, `unpin` said "erased from this disk". It now warns that it could not erase all. The next `sync` that can read the folder does
  (`unpin_does_not_claim_to_have_erased_a_folder_that_it_cannot_read`).
- If `pins` came back to a full disk, its merge failed, and it was erased all the same. It now waits for a start with room (`pins_that_come_back_to_a_full_disk_wait_for_room`).
- When `files` came back with a `NAME.2` in it, that hid a later `NAME` in the stand-in, and pins that had been dropped came back
  (`a_small_files_stand_in_that_comes_back_does_not_hide_a_later_save`).

The upgrade to version 4 held, for each role's folder of bdbcb7d, 313f794 and 30c94f91: with a kill at each of the first fsyncs, with a power cut at twelve of them on a real ext4,
and on a full disk. A laptop on a full disk cannot make its catalog again, and refuses to read until it has room.

**S3's leftovers.** A bad inode for a part that a killed gateway had left in `data/multipart` stopped every start with `--s3`. Reading the code found it. That folder is now cleared as far as it can be,
and has a stand-in. `a_gateway_takes_uploads_whichever_of_their_leftovers_has_a_bad_inode` did not start without the fix.

**Why the three folders have none.** Each was thought through again, and none was built.
- An empty `data` or `outbox` would reuse no position, since a new outbox starts at random. But the gateway would then report no backlog, and readers would be given older files with no warning,
  where now its station falls silent and is an alert. If the error passed, there would be two outboxes, of which a node can send only one. Merging them is what lost an object.
- An archive's `data` is often a disk of its own, and a stand-in would fill the system's. If the old one came back, it would have seals that a rewrap has since erased elsewhere.
- A spare of `identity` would be a copy of the keys outside the one folder that users are told to guard, to back up and to destroy.

Meanwhile no save is confirmed, and a logger's files stay where they are. A node that could send a second outbox would make a stand-in safe for that folder.
