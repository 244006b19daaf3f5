# H96: a gateway's `run` cuts off a `put` that began before it

**This bug is open.**

**How it showed.** A tester who checked the promises found it, on real processes. A `put` began while no node ran, and was still reading its input 30 s after `run` had been started. It failed, and saved nothing. P109 says that commands work whether or not the node is running.

**Cause.** The fix of [L21](L21-run-waits-behind-a-sync.md). A `run` that waited for every command would watch no folder meanwhile, and so lose readings.

**Why it is not fixed.** A half-written object, and the chain of its keys, are in the memory of the node that stands in. That node would have to become the `run`, with its flags, or hand both over. A command cannot read a pipe again. Neither has been tried. The command could keep a copy of its input, and send that again. But on the card that would be plaintext for a thief, or double the writes, and memory holds only a small one.

**Meanwhile** the `put` exits with 1, and confirms nothing that it has not saved. Start the node first.

**Test.** Its script in `testing/known`.
