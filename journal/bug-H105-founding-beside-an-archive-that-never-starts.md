# H105: an archive that never starts stops a mesh that two admins found

**This bug is open.**

**How it showed.** A tester who attacked the last fix of [W52](bug-W52-admitted-in-a-split.md) found it, on real processes. One admin admitted three archives offline, and another a fourth. The rosters were merged before the three first met,
and the fourth never started. Nothing was replicated, where `73729c0` replicates. Alerts named the fourth. Starting it, or `remove --force`, cured it at once.
Even with one admin, the removal of a founding archive that has never started now takes `--force`.

**Cause,** by reading. That fix has an archive wait for those that were admitted concurrently. And `remove` counts archives that are not whole as dark ([L24](bug-L24-remove-beside-emptied-archives.md)).

**Fix.** None has been tried. W52's fix is kept, since its bug was a wrong answer.
