# H98: a laptop that is upgraded on a full disk reads nothing

**This bug is open.**

**How it showed.** A tester who checked the promises found it, on real processes. After the upgrade `get` exited with 3, even for what was pinned, and said that the disk was full. P105 says that a new release opens every earlier folder.
A laptop whose disk fills after the upgrade goes on reading.

**Cause.** The catalog's layout has changed since [W09](bug-W09-page-checksums.md), so the old one is thrown away. The new one needs more room than that gives back.

**Why it is not fixed.** The catalog could be made in memory, as the store's index is ([H07](bug-H07-upgrade-on-a-full-card.md)). But it has a row for every object of the fleet, and an analyst's memory has a bound too. That has not been tried.

**Meanwhile** make room on the disk.

**Test.** Its script in `testing/known`.
