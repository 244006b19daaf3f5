# H98: a laptop that was upgraded on a full disk read nothing

**How it showed.** A tester who checked the promises found it, on real processes. After the upgrade `get` exited with 3, even for what was pinned, and said that the disk was full. P105 says that a new release opens every earlier folder.

**Cause.** The catalog's layout has changed since [W09](W09-page-checksums.md), so the old one is thrown away. The new one needs more room than that gives back.

**Fix.** A catalog that cannot be read yet, and finds no room, is made in memory, as the store's index is ([H07](H07-upgrade-on-a-full-card.md)). It stays there until the process ends.

**Test.** `a_laptop_that_is_upgraded_on_a_full_disk_reads` failed without the fix, and the tester's script finds all well.

**Cost.** Until there is room, each start makes the catalog again, and so does each command if no node runs. In memory, reads and the taking in of batches wait for each other.

**The limit.** It takes at most 192 MiB, since a laptop's memory has a bound too (P111). A larger one has no place to be, so reads say that the disk is full, as before. That has not been tried.

**Attacked.** The script found all well. A laptop whose catalog was in memory was given room again, pinned a folder, and was stopped. With no link, it then read and listed all that it had pinned.
