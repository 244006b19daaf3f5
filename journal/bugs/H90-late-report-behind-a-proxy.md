# H90: a laptop whose proxy only delivers was slow to report that no archive answers

**How it showed.** A tester who attacked the fix of [H50](H50-thin-line-behind-a-proxy.md#slow-is-not-failed) found it. A laptop's proxy stopped passing on what it sent, and still brought the archives' news.
It raised `holders_dark` after about a minute, where 30 s are promised, and where it took 16 to 18 s before that fix. From 14 s on it said that it could not tell, and `/healthz` failed. With no proxy's buffer in the way, and real packets dropped, it took at most 26 s.

**Cause.** While no archive answered promptly, any byte was a sign of life, and so for a minute was the word of two others (`follower/doubt.rs`).

**Fix.** Those count only if round trips have been slow, or for as long as there is enough on the line to hold an answer up (`follower/traffic.rs`). That is 1 kB a second from some archive, or a second for each kB that the node has sent since its pings were last answered.
A limit of 200 bytes a second was tried first, and the archives' news came too close to it.

**Test.** `news_that_fills_no_line_does_not_put_off_the_report_of_archives_that_never_answer` failed without the fix. The script found all well in three runs of three, and so did H50's.
Two of H50's tests took ten bytes a second for a full line, which is this bug. They now have 2 kB a second on the line, and want the same times as before.

**Cost.** A line of under 1 kB a second can pass for dead until its first slow answers have come.

**A limit.** If the laptop has just sent much into that proxy, such as 500 kB, or the archives send it much, the report is still late.
That cannot be mended without bringing H50 back: for the first 30 s, a proxy that passes on 2 kB a second gives the node no more answers than one that passes on nothing.
A laptop that was paused for 4.5 s in every 6.5 took 44 s to report three frozen archives, since each pause gives it another 8 s to ask. That is unchanged.

**Attacked.** A tester ran each of these once, with five archives. With the proxy dead one way, the report came after 20 s. While a read filled a line of 20 kB a second, three killed archives were reported after 5 s, and three frozen ones after 14 s.
With no fault, that read raised neither `holders_dark` nor `offline` in 90 s.
