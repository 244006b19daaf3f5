Status: current

# A visit on a narrow link

## The problem

At 32 kbit/s up, 1.5 s and 2% loss, one row of 140 bytes after an outage took 7.5 to 9.8 kB and 12 s. The goal was 4 kB and 9 s. We captured the packets of [`visits.py`](../testing/drivers/visits.py), among ten archives.

## Where it went

These are whole IP packets of single visits that lost none.

| Step | Before, bytes | s | After, bytes | s |
|---|--:|--:|--:|--:|
| On the dead connection | 980 | 2.5 | 134 | 0 |
| Dials that lost, with one handshake | 1,700 to 2,100 | | 0 | |
| SYN and its answer, each twice, and an ACK | 480 | 1.6 | 292 | 1.6 |
| The hellos of TLS | 643 | 1.6 | 643 | 1.6 |
| Our half of the handshake, `Hello`, `Visit` and the body | 758 | | 780 | |
| `Hello`, `Welcome` and answers, with ACKs | 602 | 1.7 | 545 | 1.7 |
| The batch and its receipts | 605 | 1.6 | 657 | 1.6 |
| A capsule, if the archive is new to us | 0 or 2,600 | 0.8 | 0 | |
| The closing visit, and what is lost | 537 | 1.6 | 335 | 1.6 |
| The question whether it is announced, and three signatures | 497 | 1.6 | 497 | 0 |

Linux sends a SYN again after one second, at both ends, so a link with a longer round trip pays for each twice. No socket option of the dialler's ends that.

## What changed

| Change | Gain by itself, from the captures |
|---|---|
| After a nudge, a small backlog dials only home, and gives it a round trip. The old rule lasted 1.25 s, which had passed before a long link was doubted. | The lost dials, Fast Open's 188 B, and the capsule |
| A connection that died while idle, with its archive alive, teaches the gateway that pause. After half such a pause it only knocks, and dials at once. | 2.5 s and 850 B, from the second outage on |
| The question about the announcement is asked again on the new connection. It had stayed with the dead one. | 1.6 s |
| A command's nudge no longer calls off the dial that the same command began 20 ms before. | 260 B |
| A round trip of over a second is saved, so a start does not race its first dial. | 160 B |
| Retired archives that are silent take their turns 32 at a time. With 120 of them, every sync had some, and waited 13 s for those dials after its row was safe. | 13 s in most syncs, and no bytes in the mean |

If a connection that was presumed dead answers, the pause is forgotten. That costs one round trip and one dial.

## The result

Thirty archives had replaced 120, with wills. These are medians of 31 to 48 visits, in one run of a debug build on a host with eight times as much load as cores.

| | After an outage | From a stopped node |
|---|---|---|
| Goal | 4 kB, 9 s | 12 kB, 12 s |
| All up | 3,993 B, 8.2 s | 9,852 B, 10.0 s |
| A fifth dark | 5,460 B, **13.9 s** | 9,860 B, **13.7 s** |
| Their means, all up and a fifth dark | 4.3 and 11.4 kB | 18.7 and 11.0 kB |
| The worst | 25 s | 33 s |

**With a fifth dark both times are missed.** A run before the groups had 4,437 B and 8.4 s after an outage, in fewer syncs than a cycle of turns. We did not capture the slow visits.
We expect that they wait for witnesses: a `sync` ends only when its turns' dials have, 13 s after its row is safe, and dark members are not grouped. A new gateway's first start dials all 120, which is 58 kB.
The measured build also drew dark members by group at a start. That broke a test's bound on one sync's dials, and is undone, so starts may be a little slower than this.

We first thought that the seats alone would bring a start to 9 s. Its row was indeed safe by then, but the command took 23 s, for the turns.

## What we left

- **Dialling at every nudge.** It needs no memory, but each `sync` on a live connection would pay about 300 B.
- **A write with no nudge, at the first outage,** still races three rivals. Nothing tells that from a dead archive, and a storm needs the race.
- **The closing visit** is a whole round trip. It brings the report of an empty backlog, and `sync` promises a summary from after its writes.
- **A start's capsule** is 2.4 kB and 0.8 s, and thirty answers are 2.1 kB. [The seats](start-without-the-wait.md) need only most of those, but the gateway cannot know which are dark.
