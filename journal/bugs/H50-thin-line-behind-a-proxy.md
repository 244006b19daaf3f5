# H50: an archive that filled a thin line through a proxy called healthy archives dark

**How it showed.** It was found in the attack on [H37](H37-heartbeats-behind-have-lists.md)'s fix. An archive with 6 kB a second through a proxy imported a courier's file, hung up on the others, and raised `holders_dark`.
When it fetched through that line instead, all four archives raised it.

**Cause.** An archive keeps within its line by what TCP has acknowledged. A proxy acknowledges at once, so minutes of bytes lay in it, and pings and their answers waited behind them. The archive at the far end filled it in the same way.

**Fix.** An archive that dials through a proxy, or does not run on Linux, says so in its `Hello`. Both ends then follow parcels with pings, and send no more than the answers show to get through in 2 s (`line/lead.rs`).
That alone failed with 20 archives, whose least windows filled the line. So only a few connections begin until one has shown that the line is fast. The rest are told of a queue, and one of them may try every 10 s.

**Test.** `archives_with_a_proxy_between_them_put_little_ahead_of_a_heartbeat` saw 611 kB sent without the fix. `a_line_of_any_speed_is_kept_full_and_no_ping_waits_long` and
`few_begin_at_once_until_one_has_shown_that_the_line_is_fast` came with their rules, as did `what_a_fast_line_carried_a_moment_ago_is_not_put_into_it_at_once`.
The script that showed the bug still showed it while a window was kept for 2 s, since its line turns thin just after a speed trial. Now it found all well in four runs of four.
With windows kept for that long, the fetch raised nothing in 200 s, and 20 archives raised only a true `below_three` in 300 s.

**Cost.** Only on such connections: more pings, and a round trip or two more for a parcel of over 8 KiB after a pause of 50 ms and two round trips. `Hello` gains a trailing field. An earlier build ignores it, and still fills the proxy from its end.
A line that turns thin in the midst of a fast transfer is overfilled once, which can still end its connections.

**Attacked.** Six archives each dialled through a proxy with a round trip of 0.2 s, and two of them ran 313f794. 30 MB reached all six in 5 s. A wiped one of each build refilled in 5 s, though every connection was cut and a source was paused. No alert stayed.
The false alarm that is left showed in four runs of four, when the line fell from 1 MB to 2 kB a second.

## Slow is not failed

**Cause.** That false alarm, and what was left of [H54](H54-thirty-archives-on-a-slow-line.md) and [H68](H68-stalled-one-way.md), were one fault. An archive was called dark the moment that its heartbeat ran out, whatever had held that up:
the node's own line, a redial, or its own pause.

**Fix.** One rule, in `follower/doubt.rs`. Such an archive's copies stop counting as before, but the node says only that it cannot tell, and names it. `holders_dark` and `offline` need evidence: a dial that fails outright, the word of half of the others,
or 25 s with no sign of life. On a fast line only a heartbeat is such a sign. While no archive answers promptly, or most take over two seconds, so is any byte of the archive's, and for a minute the word of two others.
No `below_three` begins while every missing archive is in such doubt. A node that wakes from a pause has 8 s to ask again. A laptop also ends a connection that has stalled one way, as an archive does.

**Test.** `an_archive_is_not_called_dark_while_a_slow_line_brings_anything_of_its`, `a_lost_connection_is_no_evidence_until_a_dial_fails_or_the_others_agree_or_time_is_up` and
`a_node_that_wakes_from_a_pause_asks_before_it_calls_any_archive_dark` failed with the rule taken out. The scripts of H50 and H54 found all well, in one run each.

**A fault of that fix.** At first it allowed the 25 s on a fast line too, so an archive that was cut off was reported some seconds after its copies had stopped counting. `objects_that_fall_below_three_are_reported_with_their_producers_and_the_dark_archives` failed.
There is now doubt only if the line is slow, a new connection has been made, or the node has just woken.

**Cost.** A node whose own link goes silent raises its alerts after 25 s, where it took 10 to 17. On a slow line, a dead archive is dark once the others have said so. Nothing is counted for longer than before, and reads are as they were.

**Attacked again.** Archives were killed or frozen, one, two or all at a time, with round trips of up to 4.4 s, behind a relay, and under load. Every archive and laptop that was left reported that within 26 s, and `/healthz` failed within 18 s.
Two cases took longer: see [H90](H90-late-report-behind-a-proxy.md), which narrowed this rule. [H54](H54-thirty-archives-on-a-slow-line.md) took one more fix.
