# H90: a laptop whose proxy only delivers is slow to report that no archive answers

**This bug is open.**

**How it showed.** A tester who attacked the fix of [H50](bug-H50-thin-line-behind-a-proxy.md#slow-is-not-failed) found it. A laptop's proxy stopped passing on what it sent, and still brought the archives' news.
It raised `holders_dark` after about a minute, where 30 s are promised, and where it took 16 to 18 s before that fix. From 14 s on it said that it could not tell, and `/healthz` failed. With no proxy's buffer in the way, and real packets dropped, it took at most 26 s.
A laptop that was paused for 4.5 s in every 6.5 took 44 s to report three frozen archives, since each pause gives it another 8 s to ask.

**Cause.** While no archive answers promptly, any byte is a sign of life, and so for a minute is the word of two others (`follower/doubt.rs`).

**What would fix it.** This looks just like H50's thin line, but for how much the node has sent. Bytes could count only while enough has gone either way to fill a line. That has not been tried, for lack of time.

**Test.** Its script in `testing/known/bugs`.
