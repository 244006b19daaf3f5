# wire22: `get -r` kept a copy that was edited with its time kept

**Who found it.** A model that tested the clients.

**How it showed.** It called the copy unchanged for ever.

**Cause.** Size, time and attribute all survive such an edit.

**Fix.** Every copy gets a note of its inode's time of change, which no program can set. If that differs, the copy is read, and held to a CRC-32 in an attribute. The note alone would have fetched everything again after a `chmod` or a `cp -a`. A CRC can be carried on as rows are added.

**Test.** The script.

**Cost.** 96 bytes for each copy in the machine's folder. A copy that an earlier release made is believed the first time.
