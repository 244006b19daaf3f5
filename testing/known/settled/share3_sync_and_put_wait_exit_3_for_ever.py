"""Under shares, `sync` and `put --wait` on a gateway exit 3 for ever, in a healthy mesh with every archive up.

A gateway runs unattended: it saves, and nobody waits. Archives are rebooted now and then, one at a time, so the three
that sign for its batches change more than 16 times. At some point a large archive is admitted, which takes the place of
one of its keepers. From then on every `sync` and `put --wait` fails with "too few archives are in reach to announce
it", though everything is announced and readers see it. Restarts do not help, and there is no alert.

That breaks P3, P4, P108 and B14. Right: both exit 0. With --control the new archive is small, so that the keepers stay
the same.
"""

# Play: 85 s, race

from _share import *

A = [archive("fast", room="1GB", ask=["--fast"])] + [archive(f"a{i}", room="1GB") for i in range(4)]
lap, [gauge] = mesh(A, 3)
gauge.start()


def save(name):
    id = gauge.put(name, b"1.42")
    assert within(60, lambda: gauge.status()["objects"]["unreplicated"] == 0, 0.05)
    return id


for n in range(3):
    save(f"early{n}")
[new] = enrol(lap, "archive", [archive("new", room="100TB" if FAULT else "1MB")])
A.append(new.start())
settle(lap, A)
time.sleep(3)
for n in range(10):
    rebooted = holders(A[1:], save(f"row{n}"))[-1]
    rebooted.stop()
    save(f"row{n}b")
    rebooted.start()
    settle(lap, [rebooted])
    time.sleep(1)
settle(lap, A)
time.sleep(10)
codes = []
for n in range(2):
    gauge.stop()
    gauge.start()
    codes.append(gauge("sync", ok=False).rc)
    r = gauge("put", "--wait", "--name", "last", "-", data=b"%d" % n, ok=False)
    codes.append(r.rc)
assert lap("get", "gauge/last").out == b"1"
verdict(
    any(codes[-2:]),
    f"`sync` and `put --wait` exit {codes} over two restarts; the admin reads the last write, hears "
    f"{lap.status()['holders']}, and has the alerts {lap.alerts()}: {r.err[:140]!r}",
)
