"""After a power cut a gateway sends nothing while a third of the archives are dark, though reads are certain.

A third of the archives are homes that only dial. Another third, all with addresses, are dark. Every live archive says
that reads are certain, and a gateway that had stopped cleanly gets `put --wait` through. One that was killed raises
`too_few_answer`, and keeps its backlog for as long as the outage lasts. A clean restart does not help. It wants answers
from more than half of the archives *that have addresses*, so the homes' answers count for nothing.

That breaks P6, P15, P26, and stops the drain after a storm. Right: `sync` exits 0. With --control as many are dark, but
one of them is a home. With --one, two of seven archives have addresses, and only one archive is dark.
"""

# Play: 75 s, race

from _stress import *

rented, homes, dark = (2, 5, 1) if "--one" in sys.argv else (6, 3, 3)
ada = found()
archives = enrol(ada, "archive", [f"a{n}" for n in range(rented)] + [f"home{n}" for n in range(homes)])
gauge, clean = enrol(ada, "gateway", ["gauge", "clean"])
each(Node.start, archives)
settle(ada, archives)
gauge.start().put("level", b"before", "--wait")
gauge.stop(signal.SIGKILL)
each(Node.stop, archives[:dark] if FAULT else archives[: dark - 1] + archives[-1:])
gauge.start().put("level", b"after")
clean.put("level", b"1.42", "--wait")
sync = gauge("sync", "--timeout", "40s", ok=False)
if sync.rc:
    gauge.stop()
    sync = gauge.start()("sync", "--timeout", "30s", ok=False)
live = [it for it in archives if it.p]
assert all(it.status()["reads"]["certain"] for it in live) and ada("get", "clean/level").out == b"1.42"
unsent = gauge.status()["objects"]["unreplicated"]
verdict(
    sync.rc,
    f"{len(live)} of {len(archives)} archives answer and reads are certain; sync exits {sync.rc}, with {unsent} unsent and alerts {alerts(gauge)}",
)
