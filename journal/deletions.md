# Every deletion, and its proof

Status: replaced in part by [confirming](confirming.md) and [what the watcher gives up](what-the-watcher-gives-up.md), for when a logger's file may go. A file that moves to a bucket is now read back first, and the list of places has not been kept current.

Nothing may remove the only good copy of data or of a key. This page lists each place in `crates/*/src` that unlinks, truncates or overwrites either, and what it checks first.
It comes from reading the code, with a search for every call that removes, renames, creates, truncates, blanks or writes in place. Paths are under `crates/`, without `src/`.
[The last section](#where-there-is-no-proof) has the places whose check is no proof. Whoever adds a deletion adds a row.

## Saved data on a producer

This may be the only copy. All of it is in `store/outbox/`. `gate.rs` reads each log again before it goes, and a log with any object that may not go is set aside under a second name.

| Where | What goes | Proof |
|---|---|---|
| `gate.rs`: `retire`, `retire_aside` | A log | Each object in it is *proved*, has rotted, or was unreadable and has been written off. A read error keeps the log. The cursor is durable first. |
| `gate.rs`: `delete_bodies` | A large body | Its object is proved, and the file's first bytes check against that id. Or the object has rotted. |
| `gate.rs`: `unlink` | The first name of a log that is set aside | Its second name is durable. |
| `gate.rs`: `orphans` | Bodies from before every log, and before the cursor | No log is left that has their keys. |
| `gate.rs`: `delete_unsaved`; `staged.rs` | Drafts, and bodies at or after the outbox's end | No record names them, so no save of them was confirmed. While any log is set aside, only drafts go. |
| `gate.rs`: `without_empty_twins` | A log that shares its number with another | All of it was read with no error, and it has no object. |
| `gate.rs`: `blank_capsules` | The seals of a log | That log's last name is durably gone. |
| `gate.rs`: `mark_deleted_bodies` | Nothing: an empty file takes a body's name | The gate has already deleted that body. |
| `aside.rs`: `blank_spent_capsules` | Seals in a log that is set aside | Nothing in the log is left to send, and no unread object or gap follows that seal. |
| `held.rs`: `replace_held` | Held rows | Their replacement is durable, and takes the log's name in one rename. It has the same stretches of the logger's files. |
| `tail.rs`: `recover` | The end of the newest log, at a start | The fault is in the last group, beyond what was noted as saved, and no read failed. Or the file stops within a record beyond that note, or the log has taken no position. Any other fault is left as it is. |
| `tail.rs`: `make_durable`; `store/log.rs`: `append` | A write that failed, or whose fsync did | It was never confirmed, and the cut is at the length from before it. |
| `pages.rs` | The cursor and its notes | There are two copies, a page apart. A wrong cursor deletes nothing, since the gate goes by ids. |

An object is proved in three ways:

- `sync/publisher/flights.rs`: three receipts have been checked for a batch that names its id.
- `sync/publisher/strays.rs`, after a start: a batch in the node's own store names it. A gateway under `--keep own` stores only batches that had three receipts. Any other node
  leaves out the positions that are still waiting or are set aside.
- `store/outbox/audit.rs`: its seal has been blanked, as above.

## A logger's files

| Where | What goes | Proof |
|---|---|---|
| `frontends/watch/`: `tracker/deletion.rs`, `files.rs` | A file, under `--watch-delete` | It is finished, and every byte matches what was saved. Its unsent parts have been read back from the card. The kernel's lease shows that nothing has it open, even after it has lost its name; otherwise it is put back, and never over another file. Its cursor is durable first. |
| `frontends/watch/files.rs`: `put_all_back` | A folder that a deletion made | It is empty. |

The outbox is then the only copy until three archives have it. That is what the flag asks for.

## Copies in the store

An archive drops no segment: it is refused a `--disk-budget`, and its copies are never spare.

| Where | What goes | Proof |
|---|---|---|
| `store/store/room.rs`: `drop_segment` | A gateway's or a laptop's oldest segment, with its large files | Only under `--keep own`. What such a node has saved stays in its outbox until the gate lets it go. The archives are not asked again. |
| `store/store/spared.rs` | The bodies of a laptop's batches | The same. Their segment goes only once their lists are durable in a newer one. What is pinned has its own copy. |
| `store/store/commit.rs`: `take_back` | All that was written since the last good fsync, after one has failed | No receipt was signed for it. |
| `store/store/open.rs` | `uncommitted/`, at a start | A receipt follows the move into place. A file that could not move, because of a bad inode, is kept. |
| `store/store/flush.rs`: `place_large_files` | An earlier large file of that batch, and the spare name | The new file has passed its hash and is durable. |
| `store/store/put.rs`, `spool.rs` | Unfinished uploads | No receipt covers a spool, so its sender still has the object. A finished one has been linked into the store. |
| `tier/mover.rs`: `leave_stub` | The local copy of a file that has moved to the bucket | The bucket has this archive's landmark, took the upload, and then gives the same size. The stub is durable, and the file has not been replaced meanwhile. The bytes are not read back. |
| `tier/mover.rs`: `upload` | An object of that name in the bucket | It is no longer than the local file. A longer one is left, and must begin with the local bytes. Nothing is ever deleted from the bucket. |
| `node/admin/copies.rs` | No bytes, but `remove` ends an archive's part in holding them | Three others hold all that it claims, by a fresh count after the yes. `--force` goes without. See [L07](bugs/L07-remove-retires-the-only-holders.md). |

## Keys

A recovery seal in the store is never overwritten, even if it has rotted.

| Where | What goes | Proof |
|---|---|---|
| `sync/keys/retire/mod.rs`, `store/store/erase.rs` | Seals and rewraps that a removed laptop could open | The roster is fresh, and the grace period is over. An admin, the recovery key or two analysts have signed a live rewrap, which is read again just then, and is durable first. |
| `store/store/keys.rs`: `file_key`; `unread.rs` | A second copy of a key record | The index names another copy, which is synced before this one is blanked. |
| `store/store/keys.rs`: `read_row` | A reader seal, a rewrap or an envelope that has rotted | It was read with no error, and failed its check. One that cannot be read is left alone. |
| `store/store/erase.rs`: `wipe_remnants` | Up to 256 KiB between two intact key records | It is read again, and whatever is intact, or looks like a recovery seal, is spared. |
| `store/store/keys.rs`: `erase_unwanted_seals` | Every reader seal in a gateway's or a laptop's store | Only the node's role. [See below](#where-there-is-no-proof). |
| `node/admin/enrol.rs`: `make_request` | `machine.key` and `opening.key` | Keys that are there are written again as they were ([L19](bugs/L19-request-replaces-the-keys.md)), and only if their spares agree ([L31](bugs/L31-request-deletes-the-spare-key.md)). |
| `node/passphrase.rs` | The keys' files, and the passphrase's | Each key is read first, and replaced by a durable rename. The file key is on the disk before anything is under it, and until nothing is. |
| `node/salvage.rs` | The spare of a key or of the profile | It is made from a good read of the file, and removed only when that is about to be replaced. |
| `node/admin/authority.rs`: `keep_envelopes` | `identity/envelopes` | The new file has every envelope that could be read. One that could not all be read is set aside first, and goes on being read. |
| `node/admin/enrol.rs`: `settle`; `node/folder.rs`; `sync/membership/storage.rs` | The roster's files | A durable rename. A ticket's roster first takes in the one that is there. The flag of a refused removal goes only once a roster with it is saved. |
| `reader/pins/` | What is pinned, with its seals | The user ran `unpin`, or it is outside every pin. Mending first copies all that is intact. The archives have all of it. |

## What can be made again

| Where | What goes | What that costs |
|---|---|---|
| `store/index/`; `node/folder.rs`: `make_room` | The index | It is rebuilt from the segments and key logs. |
| `reader/catalog/` | The catalog, or its rows | It is rebuilt from the store, which needs a link for names that are not pinned. |
| `frontends/watch/`: `cursors.rs`, `upgrade.rs`, `taken.rs` | Cursors, the first release's cursors, and notes of names | What replaces them is durable first. A file whose cursor is lost is saved again. |
| `frontends/s3/multipart/` | Parts of uploads that ended, or that a restart cut off | Their keys ended with them. The object is confirmed only when the upload is completed. |
| `node/courier/dir.rs` | Receipts that a gateway's letter shows it has, and the working copy of a large object | Importing again. |
| `store/store/files.rs`; `node/folder.rs`: `replace_file` | Small files of state, and the room reserved for them | Nothing: each is replaced by a durable rename. |
| `store/outbox/written_off.rs`, `cli/copies.rs`, `cli/local/socket.rs` | Notes, and the socket's address | An alert comes back, or a file is fetched again. |
| `cli/demo/` | The demo's own made-up files | Nothing. |

## Files that the user names

`get --output`, `get -r`, `recover read`, `export` and `admit --out` replace the file at the path that they are given, by a rename once the new one is whole. `get -r` appends to
a copy that has grown, and cuts back only its own failed append. It deletes nothing, and names each copy that it replaces with other contents.

## Where there is no proof

Only the first was tried, and it is the known issue L20. The rest are from reading.

- **An archive's `data/` loses every reader seal if it is opened under a gateway's or a laptop's identity.** Only a producer's `data/` is marked with its owner. Under a gateway's identity its
  segments count as spare copies too. The recovery seals and the rewraps stay. We saw `verify` and `ls` zero a seal in this way.
- **Rot is believed after one read.** A disk that gives wrong bytes once, and no error, can cost an unsent object in the outbox, which `saved_lost` then counts, or this archive's copy of a key record.
- **An erasure takes a rewrap on its signers' word,** since an archive cannot open one. If it is garbage, and no other laptop checks it in time, that data takes the recovery phrase.
- **The bucket's copy is known only by its size** when the local one goes. The other archives' copies are what covers a bucket that keeps wrong bytes.
- **A file that the user names is replaced whatever it held.** That goes for an edit in a folder that `get -r` keeps, and for a courier's file that was not yet imported.
