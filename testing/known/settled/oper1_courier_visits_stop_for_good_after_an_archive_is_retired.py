"""Once an archive is retired, the handbook's courier visit brings nothing home from a station, at that visit or any
later one.

The laptop keeps exporting receipts that the retired archive signed. The gateway refuses them with exit 3, so the
`export` of `import outward.courier && export gauge.courier` never runs. Only that export could make the laptop renew or
drop the receipts.
"""

# Play: 5 s, race

from _ops import *

ada, A = mesh(3)
[gauge] = enrol(ada, "gateway", [Node("gauge", *NO_LINK)])
gauge.start()
OUT, BACK = ROOT / "outward.courier", ROOT / "gauge.courier"


def visit(name):
    """docs/OPERATIONS.md, "A gateway with no link", word for word."""
    gauge.put(name, b"1.57\n")
    ada("sync"), ada("export", OUT)
    taken = gauge("import", OUT, ok=False)
    print(name, taken.said)
    if taken.rc == 0:
        gauge("export", BACK), ada("import", BACK)


visit("january.csv")
[new] = enrol(ada, "archive", [Node("new")])
new.start(), ada("sync"), new("sync")
if FAULT:
    ada("remove", "a0", "--not-stolen", "--yes", "--sync-timeout", "30s")
    A[0].stop()
names = ["february.csv", "march.csv", "april.csv"]
for name in names:
    visit(name)
left = [name for name in names if ada("get", f"gauge/{name}", ok=False).rc]
verdict(left, f"after three more visits, these are still only on the card: {left}")
