# No fault is only a log line

Status: replaced in part by [logs of losses](logs-of-losses.md), for how an alert travels and which report is the latest

**The problem.** Nobody reads the logs of 420 gateways. One whose forks were refused, or whose folder was deleted, said
"Nothing is wrong", and so did every archive. A count found about fifty `warn!` and `error!` lines in the product, and eleven alerts.

## Where an alert is raised

| | |
|---|---|
| At each of the fifty places | Cures fifty cases. The next `.ok()` is silent again. |
| A logging layer that makes each warning an alert | A log line has no end, so nothing would clear it. |
| Where the faults come from | Chosen. |

Most of those lines had one of two causes. About half were a disk's error, so the disk is wrapped, beneath the store and the
outbox, and any error is an alert until the same kind of work succeeds in the same folder. Others were a gateway that archives
let down for one reason or another, so three such archives in a row are an alert, whatever the reasons. What follows from state
(a full disk, a loss that is not written off) is worked out when asked for, and so cannot be left standing by mistake.

The lines that remain are beside an alert, or tell of something that mends itself: a rebuilt index, a resumed upload that came
out wrong. **A wrong guess:** the first version logged each alert's detail, which may name a watched file. The log now has only
the kind.

## How it travels

| | Bytes in a sync with nothing to say | |
|---|---|---|
| As an object, sealed to analysts | None | Archives cannot read it, and it fails exactly when replication does. |
| A signed report in every visit | 64, and the report | Archives could not forge it, but could still drop it. |
| A bit for each kind, unsigned, left out when all is well | None | Chosen. |

The first two were not built. A report has no text, so no name can leave in it; the reader's own program has the words. Figures
ride along only if something was saved or waits. The backlog is given as positions, so an archive sees it shrink, and the gateway
need not send a second report to say that it has drained. An alert that begins while a connection is open causes a visit, but at
most one in ten minutes after the first four, since one that flapped at each scan would cost megabytes a day.

The visit that tells of a cure is never put off, and a gateway with no connection dials for it.

## Which report is the latest

At first each report carried its age, and the younger won. Alerts then outlasted their cures in four ways, of which a test met one, once.

- An age is read off when a message is sent. One that sat in a socket through a partition arrived looking new, and beat the cure.
- A visit that seemed to change nothing was not passed on. We mended that with a correction, and took it for the whole cause.
- A new follower was told of alerts, but of cures only by the archive that had heard them, and only until that restarted.
- A silent visit was turned into a report with the figures that the archive had, which after a restart were none.

| | |
|---|---|
| Ages, less the time in transit | Needs each connection's clock offset and drift, and nothing orders two reports that were both read from a file. |
| A counter on the gateway | Goes back with a wipe or an image, and costs bytes in a silent visit. |
| A counter on the archives | Wrong across a partition, which is the case that matters. |
| The archive's clock | Wrong when the clock is. |
| The later of that clock and the last stamp, run on | Chosen. It takes a wrong clock and a partition together to misorder two visits. |

With one order that all share, the rest is plain: keep the latest visit with a report and the latest without, tell a new follower
everything (about 100 bytes a gateway), and pass on each visit and each change of alerts.

**What is left.** A gateway that cannot reach an archive tells nothing, and a courier's file carries no report. A lying archive
can hide or invent a gateway's alert. `one_site` looks at which archives are live, and not at where each object's copies are.
