# W157: rows that an earlier build dropped from a name stay out after the upgrade

**This bug is open,** and is now stated in [the threat model](../docs/THREAT_MODEL.md#what-looks-alike-to-a-gateway). Its script has been deleted.

**How it showed.** A tester of upgrades found it. A gateway of `313f794` deleted a finished log under `--watch-delete`, and the logger made it again. After the upgrade `get` still gave only the later rows, with no warning. That breaks P31.

**Cause.** [W03](bug-W03-rows-that-drop-out.md) and [W04](bug-W04-deleted-file-goes-on.md) are fixed in the gateway, which says what it saw. An earlier build said nothing, and erased the deleted file's cursor.

**Why no fix is possible.** Such a build saved just the same objects, and kept just the same cursors, when the logger itself replaced the file. The name must then read as the new file (P60). So neither a reader nor the upgraded gateway can tell the two apart.
To warn of both would have S3 refuse every log that was ever rotated or overwritten before the upgrade, until an admin had settled each.

**Meanwhile** nothing is lost. `ls --versions NAME` lists the earlier file, and `get NAME --version ID` reads it. The handbook says so.

**Test.** Its script in `testing/known`.
