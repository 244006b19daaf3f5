# H94: in a mesh of three, a replacement signs nothing until the dead archive is removed

**This bug has ended,** as the end of this page says.

**How it showed.** A tester who checked the promises found it, on real processes. One of three archives was dead, and a new one was admitted. Three held a write, but it was not called replicated until the dead one had been removed. P6 says that this takes no help.

**Cause.** The fix of [W52](W52-admitted-in-a-split.md). A new archive signs once three older ones have heard of it, or all of them have.

**No fix is possible** without reopening W52. The third archive may only be cut off, with a laptop. That laptop counts two dark archives, and so says that it has all that was replicated. Those on the other side cannot tell this from its death.

**Meanwhile** the gateway keeps its data, `not_replicating` stands, and `holders_dark` names the archive to remove.

**Test.** Its script in `testing/known`.

**Later.** Fixed with the lists: the replacement signs at once, and only the announcement waits for the removal. See [lists.md](../lists.md). Its script is now an ordinary test, in `testing/known/settled/`.
