# H05: every command died of SIGBUS on a full card with small blocks

**How it showed.** On ext4 with 1 kB blocks, once the backlog had filled the card, `run`, `sync`, `status` and `export` all ended
with SIGBUS.

**Cause.** SQLite maps its `-shm` file, and makes sure of only one block in each 4,096 bytes of it. A bad sector there would do
the same.

**Fix.** The index is opened through SQLite's `unix-excl`, which keeps that table on the heap. Only the process that has the
folder's lock ever opens the index. An index that could not be made is also deleted, so that it does not keep the last of the
room.

**Test.** `a_gateway_sends_its_backlog_from_a_card_of_small_blocks_that_it_has_filled`: `sync` was ended by a signal.

**Cost.** No other program can open `index.db` while the node runs.

**Attacked.** A laptop with a catalog and pins was put on such a card, filled to the last byte. `get`, `ls`, `sync` and `status` were run with nothing new, with a newer version at the archives,
with the node running, and offline after a kill. None died or hung. Reads were right, or refused and named the full disk, and all was well once there was room.
