"""`sync` on a gateway whose monthly budget is spent prints nothing and waits for next month, though it is promised to
fail.

It fails at once only if what waits is bulky. With readings waiting, a modem script's `dial; blindmesh sync; hang up`
never hangs up.
"""

# Play: 50 s, race

from _ops import *

ada, A = mesh(3)
[gauge] = enrol(ada, "gateway", [Node("gauge")])
ada("sync")
(gauge.dir / "config.toml").write_text(f'monthly-budget = "{"1MB" if FAULT else "1GB"}"\n')
gauge.start()
for n in range(30):
    gauge.put(f"{n}.dat", os.urandom(50_000))
assert within(30, lambda: "budget_spent" in gauge.alerts() or not gauge.status()["objects"]["unreplicated"])
runs = {
    "sync": gauge("sync", ok=False, limit=15, may_hang=True),
    "put --wait": gauge("put", "--wait", "--name", "level.csv", "-", data=b"1\n", ok=False, limit=15, may_hang=True),
}
runs["sync with no node"] = gauge.stop()("sync", ok=False, limit=15, may_hang=True)
for name, run in runs.items():
    print(name, run.rc, repr(run.err))
hung = [name for name, run in runs.items() if run.rc == HUNG]
verdict(any("sync" in name for name in hung), f"these had not ended after 15 s: {hung}")
