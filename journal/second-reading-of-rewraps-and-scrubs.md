# A second reading of rewraps and scrubs

Status: current

This covers what changed from `c534f80c` to `b838b630`, except the watcher and the start check. It is a model's reading, and no outside audit.
**All of it was only read,** apart from the script `heir1` and the store's 32 tests of scrubs, rot and large objects, which pass. No fault was played under load.

## Orders that are handed down

**A cancelled order can come into force** (`heir1`, [since mended](ends-outlast-a-gateway.md)). A laptop that is put back from a backup still takes the order for open, and archives give out no mail about a gateway that is out.
The mend is for archives to give a laptop what they know of its ended orders, and for it to wait for that before it hands any down. That is a change of the protocol, so it was not made here.

A laptop that keeps its disk hands down nothing that it has cancelled, even if the gateway was already out. An order keeps its end, and a removed admin's orders are refused as before.
One doubt was not tried. `Office::cancel` looks for transcripts only in the mailbag, and not in the drawer. So after 64 later orders, it may leave standing what the cancelled order had replaced at a gateway that is out.

## A rewrap's lists

We found no early erasure, and none that never comes. The lists only say where to look: each erasure reads the capsule's rewraps again, and reseals first.

| After | |
|---|---|
| A power cut, or an index that is restored | The periods and their clock come from one checkpoint, and the start's survey reviews every capsule. Periods only grow. |
| A lost index, or an upgrade from `412e7ab7` | Periods begin again. One that a second removal had overtaken is forgotten, so its seal waits for the next rewrap and a whole period after that. |
| A second removal | The first period runs on, and its end erases only what that rewrap replaced. |

While an index is broken and its counts still wait in memory, `Query::Due` can give a short page. The counts stay above zero, so the laptop comes back.
A laptop no longer checks its own rewraps, so a mesh with one laptop has no check. The reseal is then what keeps a key.

## The scrub, and hashing on arrival

We found no rot that `verify` now misses. A record that is not intact, and a key log that is cut short or gone, both take the old way. So does a batch that is known to have rotted.

A receipt needs each write to have succeeded. A queued write that fails spoils its handle for good, and `Spool::finish` asks that handle. Bytes from before the spool was opened are read back.
One defence has gone: if another program changes or cuts a spool while it is open, the receipt is still signed. The next checked read or scrub finds that.

## Changed tests

None had to be restored.

| Test | Verdict |
|---|---|
| `floods.rs`, `mirror.rs`, `morning.rs`, `handbook.rs`, `afar3`, `afar5` | They are as strict or stricter. The flood is larger, and must still raise its alert within 32 MiB. |
| `gathering.rs`, `test_watched.py` | They demand the same text, and now a conflict with the right reason. |
| `field12` | It follows the new rule, and still demands a warning once rows are lacking. |
| The keys' test for K44 | It shows that the lists are in the index. No test measures their memory now. |
| `test_wheel.py` | A mix of versions is now refused. The price is that a query is refused once while another cursor has the old file open, which used to be answered. |
| The simulator's reads by id | They now go the way that `get` does. The way through the catalog is played for ids only when that gives no answer. |
