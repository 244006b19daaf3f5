"""`sync-interval = 0`, which many tools take for "never", makes an idle gateway sync without a pause, at gigabytes a
day.

`set` refuses less than a second, but config.toml takes it, and no alert follows. That breaks B11. Right: the node
refuses it, or an idle gateway spends under 5 kB a second. The control leaves the line out.
"""

# Play: 15 s, race

from _user import *

mesh()
if FAULT:
    (ROOT / "gauge/config.toml").write_text("sync-interval = 0\n")
start("gauge")
if FAULT and RUNNING["gauge"].poll() is not None and "sync-interval" in (ROOT / "gauge.log").read_text():
    verdict(False, "the node refuses it")
settle(3)
before, began = status("gauge")["link"]["spent"], time.monotonic()
time.sleep(5)
rate = (status("gauge")["link"]["spent"] - before) / (time.monotonic() - began)
verdict(
    rate > 5000, f"an idle gateway spends {rate:.0f} bytes a second on loopback; its alerts are {list(alerts('gauge'))}"
)
