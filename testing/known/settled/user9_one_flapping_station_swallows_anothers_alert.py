"""A station's alert that stands for five times `notify-after` is never told, if another station's alert of that kind
comes and goes.

The wait is kept for each code and not for each machine, so every change of the other station begins it again. An alert
that ends before 24 waits (two hours by default) makes no message, for its start or its end. That breaks P101. Right:
each machine's alert that stands for `notify-after` is told. In the control, the other station stays well.
"""

# Play: 95 s, race

from _user import *

mesh(("gauge", "weir"))
messages = tell(after="12s")
loose = ROOT / "loose-card"
loose.mkdir()
start("gauge", *WATCH)
start("weir", "--watch", loose, *WATCH[2:])


def drop_or_return(node, folder):
    folder.rmdir() if folder.exists() else folder.mkdir()
    time.sleep(1)
    bm(node, "sync", check=False)


def with_alert():
    return alerts("a1").get("gateway_watch_gone", {}).get("gateways", [])


drop_or_return("gauge", LOGGER)
need(within(10, lambda: "gauge" in with_alert()), "no watch_gone")
began = time.monotonic()
for _ in range(10):
    drop_or_return("weir", loose) if FAULT else time.sleep(1)
    time.sleep(5)
    need("gauge" in with_alert(), "the alert did not stand")
stood = time.monotonic() - began
drop_or_return("gauge", LOGGER)
is_told = within(22, lambda: any("gauge" in change["names"] for message in messages for change in message["began"]))
verdict(
    not is_told,
    f"gauge's alert stood for {stood:.0f} s, with notify-after 12s; the messages were {[it['title'] for it in messages]}",
)
