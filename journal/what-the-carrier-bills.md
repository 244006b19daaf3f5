Status: current

# Counting what the carrier bills, and links that stall

A tester put gateways behind a link that carries real packets, and counted them as a carrier does. All figures here are single runs of the scripts `field4`, `field5`, `field9` and `user34`, before (`412e7ab7`) and after.

## The budget

It counted TCP payload, and a comment allowed 5% for headers.

| Traffic | Counted, and billed, before | After |
|---|--:|--:|
| Ten readings, with the first visit | 7,782 of 10,398 | 10,142 of 10,210 |
| Ten rows of a watched log | 4,743 of 7,811 | 8,435 of 7,967 |
| Ten pictures, with 3% of packets lost | 1,010,779 of 1,115,568 | 1,097,937 of 1,101,265 |

The second row counts too much, since the last headers of the visit before it were counted late. The radio carries what it did, within the spread between runs.

| Option | Why not, or why |
|---|---|
| A fixed factor | It is 1.1 for those pictures, and 1.6 for rows. |
| The interface's counters | They have other programs' traffic, and the node does not know which interface is the radio. |
| **Each socket's own counts of packets and repeated bytes** | Linux gives them in the call that the radio's window makes already. A dial that fails is asked before it is closed. Other systems get an estimate for each packet. |

Lookups of names, and the payload of packets that arrive twice, are still left out.

## Dials that nobody answers

Behind a firewall that drops everything, 150 s of dials cost 41,792 bytes, which is 24 MB a day. Counting them alone would have made things worse: a gateway with no signal pays nothing, cannot tell, and would find its budget spent when the link came back.
Stopping them on a spent budget would keep out removals, and the order that raises it.

So an outage may cost 1% of the budget, and then dials come in spells of 8 kB, paced to 5% a month. With 2 GB that is a day of dialling as before, and then pauses of under four minutes. A handshake or `sync` ends the pause. [Each dial now has its own pause](attack-on-losses.md#three-choices-among-the-mends).
The engine's own backoff could not serve, since it begins only when a dial fails, and knows nothing of bytes.

Our first form counted a dial only when it was given up, half a minute later. A dozen more had set out by then, so a budget of 200 kB lost 20,356 bytes, twice what was meant. Dials that are under way now count against the spell.

## A path that drops full packets

With a limit of 1,400 bytes and no ICMP, a picture of 50 kB never arrived, and three minutes of tries cost 476 kB. It now arrives for 141 kB, and under a limit of 1,000 bytes for 221 kB.

| Option | Why not, or why |
|---|---|
| `net.ipv4.tcp_mtu_probing` | It is needed at both ends, and only the Debian package could set it. |
| Always dial with segments of 1,220 bytes | It is one line, but adds 0.7% to every radio's bill and drain, and fails under a lower limit. Laptops do this, since one command has no time to learn. |
| **Step down to 1,220 and then 536 after two stalls, for six hours** | A sound link pays nothing. The size is in the SYN, so it binds the archive too. |

A stall counts only on a connection that has not yet moved 16 KiB that way, so a link that is cut in mid-upload keeps its size. A frozen archive can cause the first step, which costs 0.7% for six hours.
The size is not stored, so each start pays for two stalls again. A laptop's single command still fails under a limit below 1,280 bytes.

## A long round trip

An archive gave a stranger three seconds and twice an assumed round trip of 500 ms. So over five seconds, a gateway never got to send the record that admits it. The archive now takes the time of the handshake as the round trip.
A stranger can stretch that to 30 s, but gains nothing: the oldest from the busiest address still gives way to a newcomer.
