"""An admin's laptop runs beside a gateway with 10,500 objects, while two of the six archives are off.

Right: it becomes the librarian after five minutes and no sooner, and one that is no admin's does not. Its manifests are
true, and a new laptop lists the same with them as without.
"""

# Play: 420 s, steady, heavy

import random
import signal
import time

from ...fleet.samples import rows, tar
from ..mesh import Mesh
from ..outcome import expect, said, verdict, within

with Mesh() as mesh:
    (gauge,), dice = mesh.usual(archives=6), random.Random()
    reader, new = mesh.enrol("analyst", ["reader", "new"])
    gauge.start()
    files = {f"{n // 500}/{n}.csv": rows(dice, 2, "level").encode() for n in range(10_500)}
    gauge.call("put", "--tar", "-", data=tar(files))
    gauge.call("sync")
    for archive in mesh.archives:
        archive.call("sync")
    began = time.monotonic()
    mesh.admin.start()
    reader.start()
    for archive in mesh.archives[:2]:
        archive.stop(signal.SIGKILL)
    expect(within(900, lambda: mesh.archives[-1].status().get("librarians")), "nobody becomes the librarian")
    expect(time.monotonic() - began >= 300, "a laptop that has only just started becomes the librarian")
    mesh.admin.call("librarian", "update")
    mesh.admin.call("sync")
    expect(mesh.archives[-1].status()["librarians"] == ["admin"], "a laptop that is no admin's is a librarian")
    gauge.put("0/0.csv", b"later\n", "--wait")
    listing = new.lines("ls", "--names", "gauge/")
    expect({it["name"] for it in listing} == {f"gauge/{name}" for name in files}, "the listing lacks names")
    expect(listing == reader.lines("ls", "--names", "--from-batches", "gauge/"), "the two listings differ")
    expect(new.call("get", "gauge/0/0.csv").stdout == b"later\n", "a write after the manifest is not read")
    check = new.call("librarian", "check", check=False)
    verdict(check.returncode == 0, f"the manifests are not all true: {said(check)}")
