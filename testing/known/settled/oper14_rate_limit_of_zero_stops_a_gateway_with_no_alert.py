"""`rate-limit = 0`, which means no limit to rsync, curl and wget, is taken as one byte a second, so nothing is sent,
with no alert.

Refusing it is a right answer. It is kin of user23.
"""

# Play: 40 s, race

from _ops import *

ada, A = mesh(3)
[gauge] = enrol(ada, "gateway", [Node("gauge")])
ada("sync")
(gauge.dir / "config.toml").write_text("rate-limit = 0\n" if FAULT else 'rate-limit = "500kB"\n')
try:
    gauge.start()
except AssertionError as error:
    gauge.p = None
    verdict("rate-limit" not in str(error), "the setting is refused")
gauge.put("level.csv", b"1.42\n")
synced = gauge("sync", "--timeout", "35s", ok=False)
verdict(synced.rc and not gauge.alerts(), f"sync exits {synced.rc}, with the alerts {gauge.alerts()}. {synced.err}")
