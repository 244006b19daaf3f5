"""A sent file is delivered, and `on-receive` run, a second time if its gateway was out for a while and its card is
wiped.

The archives drop the docket of a gateway that is out, and the laptop now keeps the order. With --control it is never
out.
"""

# Play: 20 s, race

from _keys import *

ada, archives = mesh()
ben, cy = enrol(ada, "analyst", [Node("ben"), Node("cy")], "--admin")
ben("sync"), cy("sync")
gauge = enrol(ben, "gateway", [Node("gauge")])
gauge.configure(f"on-receive = 'echo loaded >> {ROOT}/loads'")
gauge("sync")
(ROOT / "logger.cr1").write_text("BeginProg")
ada("send", "gauge", ROOT / "logger.cr1"), gauge("sync")
cy("remove", "ben", "--not-stolen", "--yes", *(["--sync-timeout", "0s"] if FAULT else []))
cy("sync"), ada("sync"), ada("readmit", "gauge", ok=FAULT)
shutil.rmtree(gauge.dir / "data")
for _ in range(3):
    ada("sync"), gauge("sync")
loads = (ROOT / "loads").read_text().count("loaded")
verdict(loads != 1, f"the command ran {loads} times")
