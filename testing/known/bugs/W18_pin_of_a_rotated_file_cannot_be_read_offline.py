"""A logger writes current.csv, and renames it to its day. `pin gauge/2027/` exits 0 with no warning, but keeps none of
the rows, since they were saved under the first name. With no link the file cannot be read. That breaks "keeps a prefix
readable with no link, and returns once it is all here".

Right: the pin keeps every part of each file that it covers, or says that it has not.
"""

from ..mesh import Mesh, append, go_offline
from ..outcome import FAULT, said, until, verdict

with Mesh() as mesh:
    admin, (gauge,), logger = mesh.admin, mesh.usual(), mesh.root / "logger"
    (logger / "2027").mkdir(parents=True)
    gauge.start("--watch", logger, "--watch-interval", "50ms", "--watch-gather-for", "0s")
    day = logger / "2027/01-04.csv"
    current = logger / "current.csv" if FAULT else day
    for row in range(3):
        append(current, b"%d\n" % row)
    mesh.until_reads(f"gauge/{current.relative_to(logger)}", b"0\n1\n2\n")
    current.rename(day)
    until(
        lambda: admin.call("get", "gauge/2027/01-04.csv", check=False).stdout == b"0\n1\n2\n",
        "the day's file does not arrive",
    )
    pin = admin.call("pin", "gauge/2027/", "--json", check=False)
    go_offline(mesh, admin)
    get = admin.call("get", "--stale", "gauge/2027/01-04.csv", check=False)
    print(f"pin: {said(pin)}\nget: exit {get.returncode}, {get.stdout}, {get.stderr[-170:]}")
    verdict(
        pin.returncode or pin.stderr or get.stdout == b"0\n1\n2\n", "the pin was said to be whole, and cannot be read"
    )
