# H105: an archive that never starts stops a mesh that two admins found

**This bug has ended,** as the end of this page says.

**How it showed.** A tester who attacked the last fix of [W52](W52-admitted-in-a-split.md) found it, on real processes. One admin admitted three archives offline, and another a fourth. The rosters were merged before the three first met,
and the fourth never started. Nothing was replicated, where `73729c0` replicates. Alerts named the fourth. Starting it, or `remove --force`, cured it at once.
Even with one admin, the removal of a founding archive that has never started now takes `--force`.

**Cause,** by reading. That fix has an archive wait for those that were admitted concurrently. And `remove` counts archives that are not whole as dark ([L24](L24-remove-beside-emptied-archives.md)).

**No fix is possible** of the wait, but to give a wrong answer. In a second history the fourth has started, out of reach of the three, and its admin has not heard of them. The three have had the same messages in both.
If they sign, that admin's laptop reaches the only archive that it knows, and says "not found" of a replicated name. That was played on real processes, with three that signed because they had not heard of the fourth.
To wait only for three or more concurrent archives was considered. It ends this case, and leaves just that read. The laptop cannot warn instead, since it sees what it would in a mesh of one archive, where a read must be answered.

Nor can `remove` do without `--force`. In a second history the fourth signed for a write with two of the three, which have since been emptied, while the third had yet to start. Three archives with no data, and one that is dark, are all that
the laptop sees in both. That is L24's loss.

**Later.** Fixed with the lists: the founder signs the first, and a new archive waits for nobody. See [lists.md](../lists.md). Its script is now an ordinary test, in `testing/known/settled/`.
