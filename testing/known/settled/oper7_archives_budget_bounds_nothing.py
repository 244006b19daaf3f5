"""An archive whose `monthly-budget` is spent says that "no data is sent", and goes on sending and taking all of it.

It also calls the healthy archives dark, and the daily check on any other archive says that nothing is wrong.
Refusing that setting on an archive is a right answer.
"""

# Play: 30 s, race

from _ops import *

ada, A = mesh(3)
[gauge] = enrol(ada, "gateway", [Node("gauge")])
ada("sync"), gauge.start()
home = A[0].stop()
(home.dir / "config.toml").write_text(f'monthly-budget = "{"300kB" if FAULT else "1GB"}"\n')
try:
    home.start()
except AssertionError as error:
    home.p = None
    verdict("budget" not in str(error), "the setting is refused")
put = lambda name: gauge("put", "--wait", "--name", name, "-", data=os.urandom(1_000_000), ok=False, limit=10, may_hang=True).rc
put("first")
assert not FAULT or within(20, lambda: "budget_spent" in home.alerts())
before = home.status()["link"]["spent"]
any(put(f"{n}.jpg") for n in range(10))
more = home.status()["link"]["spent"] - before
within(30 * FAULT, lambda: "holders_dark" in home.alerts())
alerts = home.alerts()
verdict(
    "budget_spent" in alerts and more > 3_000_000 or "holders_dark" in alerts,
    f"it spent {more} bytes more, with the alerts {alerts}; another archive shows {A[1].alerts()}",
)
