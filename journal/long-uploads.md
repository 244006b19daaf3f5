# Long uploads: an outage is not the archive's fault, and a lost archive has an heir

Status: current

**The problem.** An object of 12 MB takes six minutes of a gateway's radio, so whatever makes it start again
costs more than every other overhead together. `unshrunk.toml` was at 1.006 link bytes, and we took the matter
for settled. Its cuts last three seconds. The trust's last days.

We found out by accident. A line added to the log for [overload](overload.md) showed 401 gateways leaving an
archive "for being silent", in a run where they had merely been idle. Two new workloads then showed the cost.

## Blaming the archive for the link

The baseline did not have this fault; it came in with [rivals](failover.md), and no test noticed. After two minutes
of silence a gateway gave its archive up and sent it to the back of the line. So did a third
broken connection. When the link came back it went to another archive, which had none of the object.

| `long-outage.toml`, one run each | Link bytes | p99 over floor |
|---|---|---|
| Silence is the archive's fault | 1.549 | 1.090 |
| **It is the link's, if no rival answered either** | 1.016 | 1.015 |

A broken connection now counts against an archive only if it then fails to resume beyond the middle of what it
was sent. One that throws the bytes away is left after three tries, and one that keeps just over half can at
most double the bill.

The simulator then found the opposite mistake, which had been there all along. With a large object under way, a
gateway in doubt dialled its own archive first. One that answered every dial, and nothing after it, kept the
gateway for ever. It now gets three tries too.

## Losing the archive

We had [argued](first-three-copies.md) that forwarding while receiving gains 2 s in 375, and not built it. That
is true of a healthy mesh, and misses the point: the start of the object was in one place.

| Option | |
|---|---|
| Start again elsewhere | What we had. |
| Wait for the archive, as long as starting again would take | Right for a reboot, and doubles the loss when it is gone for good. Not built. |
| Forward to both partners | The gateway can only go to one. Not built. |
| **Forward to the one archive that the gateway would try next** | Both can work that out, from the same ranking. |

| One run each | | p99 over floor | Worst gateway | Link bytes |
|---|---|---|---|---|
| `lost-midway.toml` | Start again | 1.67 | 1.83 | 1.136 |
| | **An heir** | 1.08 | 1.22 | 1.004 |
| `unshrunk.toml` | Start again | 1.013 | | 1.006 |
| | **An heir** | 1.016 | 1.03 | 1.006 |

**That 1.08 was luck.** Three repeats gave 1.37 to 1.54, and 1.02 to 1.04 link bytes, against the baseline's 1.65 to 1.74
and 1.08 to 1.18. The p99 of 30 objects is the worst one. The workload fails two of its eight archives ten seconds
apart, so we take it that some gateway usually loses both its archive and its heir; the bytes fit one or two starting again.

To the heir, forwarded bytes are an upload that was cut, so
whoever brings the rest resumes it: the gateway, the relay, or the heir's own fetch. No byte crosses twice.

## What went wrong on the way

- **Slander.** Rot in the first archive's spool was forwarded, and the heir blamed whoever finished the object
  (11 seeds of 3,000). A sender is now blamed only for an object that it sent whole.
- **Fetching what was on its way.** With 30 gateways sending objects of 4 MB to three archives of 40 Mbit/s, the
  p99 was 1.35 times the floor before the heir, and 1.21 with it. Partners gave up on a relay after a second,
  and fetched the same object beside it. While a large relay is arriving they now wait up to 30 s, which gave 1.15.
- **Asking in place of sending,** when a partner has come to claim the batch meanwhile, was written and taken
  out. A claim can be wrong, and the two archives would then have asked and refused for ever.

**Left as it is.** If the heir has fetched the object by itself, a relay that resumes it finds no spool, and
the two archives reconnect. That happened twice in the overloaded run. The heir, which is now called the standby,
was at first chosen without regard to sites. Both ends now prefer one at another site.
