# Placing the first three copies: keepers, sites and distance

Status: current

**The problem.** Partners were the nearest archives. In `region` those are one third of the mesh, which is then lost together. Gateways sent again all that they had
seen replicated, and found no standby that had the start of their uploads. Link bytes were 1.61 times the payload. And with shares, a copy on any archive but a keeper is a seventh copy for ever.

## One list for three purposes

The standbys, the partners and the gateway's next dials had been three rankings that mostly agreed. Now the archive works out two standbys, forwards to them, prefers them as partners, and names them to
the gateway if the roster alone would give others. That is at most three names, however many archives there are.

| Against losing a region whose sites are not declared | |
|---|---|
| Let further copies flow during the storm | That [costs the drain](first-copies-first.md), and saves no upload that is under way. Argued. |
| Hurry one fourth copy to a far archive | A third more bytes between archives, and it saves none that is under way either. Argued, and [later built](reads-wait-for-less.md#the-refused-reads) for batches that only neighbours have signed for. |
| **One standby is far away** | No more bytes. A backlog's receipts come later by the difference in round trips. Live writes still go to the nearest. |

One run each, on a busy machine, with carriers in the second too:

| `region` | p99 wait, s | Link bytes | A fresh write's p99, s |
|---|--:|--:|--:|
| Before | 70.4 | 1.61 | 17.0 |
| One standby is far | 67.9 | 1.39 | 15.9 |

We had expected the wait to follow the bytes. But the slowest 1% are gateways that were cut off with the doomed archives for eight seconds, when no far one was in reach, and then lost their power.
Of their 73 s, 44 went on sending, much of it for the second time, 8 on the check of the roster, 6 on dialling, and under 3 on receipts.

## Keepers

A partner is ranked by these, in turn: it has not just let us down; it is not a third at one site; it has the batch already; it is a keeper; it is at a new site. Only then does speed count, so a thin keeper
beats a fast stand-in. Two sites come before keepers, since they survive the loss of either. A third site comes after, since it is not worth a copy that stays for ever.

A gateway works its keepers out from the roster, which does not say who is full. An archive that is no keeper refers it, and asks it to move if it has more than 256 KiB left or has stayed for a minute.
A small write is taken where it is, so none waits for a keeper.

**A gateway used to shun an archive until its next start.** In a year it would have shunned all its keepers. Now one that failed goes ahead of stand-ins again after ten minutes, and still behind the other keepers.

## A silent partner

Live writes and backlogs shared one usual wait, so in a storm a live write gave a dead partner four times what a picture takes. They now have one each. A partner that has said nothing
since it was sent a live write is left after two round trips and 150 ms, looked at every 50 ms, for one that has spoken since. One that owes a larger batch is pinged. These were not measured by themselves.

In a trace of `churn`, an archive that had been frozen for 29 s then waited 5.7 s before it gave up on a live write's partners, which were alive. It was catching up. We suspect two causes, and mended both without a second run:
a receipt from before the freeze had counted as a usual wait, and new receipts came behind what was being fetched.
