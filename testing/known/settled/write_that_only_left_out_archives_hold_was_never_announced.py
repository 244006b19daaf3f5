"""Another admin adds three archives, which take a write while the first three are off. An admin that has not heard of
them then restates the roster without them. Half of a list is no quorum, so the writer was told that readers may not
see it.
Reads are then refused, until a restatement has seen those archives and the possible loss is written off.
"""

from ..mesh import Mesh, alerts
from ..outcome import PATIENCE_S, expect, said, until, verdict, within

with Mesh() as mesh:
    (gauge,), (ben,) = mesh.usual(), mesh.enrol("analyst", ["ben"], "--admin")
    gauge.put("level", b"first", "--wait")
    added = mesh.enrol("archive", ["new-0", "new-1", "new-2"], by=ben)
    ben.call("sync")
    for archive in added:
        archive.start()
    for node in *added, gauge:
        node.call("sync")
    # A gateway that starts with half of the archives off publishes nothing.
    gauge.start()
    gauge.put("other", b"1", "--wait")

    for archive in mesh.archives:
        archive.stop()
    put = gauge.call("put", "--wait", "--name", "level", "-", data=b"second", check=False)
    expect(put.returncode == 3, f"three of six have confirmed a write: {said(put)}")
    for node in gauge, *added:
        node.stop()
    (mesh.root / "phrase").write_text(mesh.phrase)
    words = "--yes", "--phrase-file", mesh.root / "phrase", "--sync-timeout", "0s"
    for _ in range(2):
        mesh.admin.call("recover", "restate", "--without", "ben", *words)
    for archive in mesh.archives:
        archive.start()
    mesh.admin.start()
    until(lambda: "list_unsettled" in alerts(mesh.admin), "the admin is not told")
    run = mesh.read("gauge/level")
    expect(run.returncode == 3, said(run))
    mesh.admin.call("recover", "restate", "--without", "ben", *words[:3])
    until(lambda: "list_unsettled" not in alerts(mesh.admin), "the list does not settle")
    run = mesh.read("gauge/level")
    expect(run.returncode == 3 and b"may be lost" in run.stderr, said(run))
    mesh.admin.call("write-off", "--yes")
    is_read = within(PATIENCE_S, lambda: mesh.read("gauge/level").stdout == b"first")
    verdict(is_read, f"a restatement that has seen them leaves reads at {said(mesh.read('gauge/level'))}")
