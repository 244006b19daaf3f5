# wire20: `tail` held every file's rows in memory at once

**How it showed.** A model that tested the connectors found it. `tail -n 100000` of forty logs took the node to 808 MiB.

**Cause.** The ends of hundreds of files were read together, however long.

**Fix.** It reads 16 MiB of ends at a time, and the same case took 108 MiB. One file's last rows are still held whole, so very wide rows can take more.

**Test.** The tester's script.
