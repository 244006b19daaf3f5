"""A gateway with no clock battery gets a whole new monthly budget at every boot.

Such a board boots into the month of its image, and NTP puts that right when the link comes up, before the first sync.
"""

# Play: 15 s, race

from _ops import *

[library] = glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")
CLOCK = ROOT / "clock"
FAKE = dict(
    LD_PRELOAD=library,
    FAKETIME_TIMESTAMP_FILE=str(CLOCK),
    FAKETIME_NO_CACHE="1",
    FAKETIME_DONT_FAKE_MONOTONIC="1",
    NO_FAKE_STAT="1",
    FAKETIME_DISABLE_SHM="1",
)


def set_clock(offset):
    (ROOT / "next").write_text(offset + "\n"), (ROOT / "next").rename(CLOCK)


def drain():
    def has_stopped():
        gauge("sync", "--timeout", "1s", ok=False)
        return "budget_spent" in gauge.alerts()

    assert within(30, has_stopped)
    return A[0].status()["objects"]["known"] * 50_000


ada, A = mesh(3)
[gauge] = enrol(ada, "gateway", [Node("gauge")])
ada("sync")
(gauge.dir / "config.toml").write_text('monthly-budget = "1MB"\n')
gauge.start()
for n in range(100):
    gauge.put(f"{n}.dat", os.urandom(50_000))
arrived = [drain()]
for boot in range(3):
    gauge.stop(), [a.stop() for a in A]  # The link is down.
    set_clock("-200d" if FAULT else "+0")
    os.environ.update(FAKE), gauge.start(), [os.environ.pop(key) for key in FAKE]
    set_clock("+0")
    [a.start() for a in A], [a("sync") for a in A]
    arrived.append(drain())
verdict(
    arrived[-1] > 1_300_000, f"bytes that had arrived after each boot, in one month, on a budget of 1 MB: {arrived}"
)
