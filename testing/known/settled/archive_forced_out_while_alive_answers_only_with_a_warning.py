"""Archives are cut off, with a laptop that reaches only them. On the other side an admin takes them for dead, and
forces them out. With seven archives the laptop then refuses to read. One of three is enough for it, so there it can
only warn.
"""

from ..links import Firewall
from ..mesh import Mesh, out, syncs_until
from ..outcome import expect, said, until, verdict


def read_on_the_small_side(archives: int, cut_off: int) -> tuple[int, bytes, str]:
    with Mesh() as mesh:
        (gauge,), (ben,), ada = mesh.usual(archives), mesh.enrol("analyst", ["ben"]), mesh.admin
        lone, others = mesh.archives[:cut_off], mesh.archives[cut_off:]
        gauge.put("level.csv", b"old\n", "--wait")
        far, near = Firewall(mesh.archives), Firewall(mesh.archives)
        far.guard(*others, ada, gauge)
        near.guard(*lone, ben)
        for archive in mesh.archives:
            archive.restart()
        for node in [*mesh.archives, ben]:
            node.call("sync")

        (new,) = mesh.enrol("archive", ["new"])
        far.allow([*others, new])
        near.allow(lone)
        far.guard(new)
        new.start()
        ada.call("remove", *(it.name for it in lone), "--yes", "--force", "--not-stolen")
        syncs_until(ada, lambda: all(len(out(it)) == cut_off for it in others), "the removal does not spread")
        gauge.put("level.csv", b"new\n")
        until(lambda: gauge.call("sync", check=False).returncode == 0, "the larger side announces nothing")
        run = ben.call("get", "gauge/level.csv", check=False)
        return run.returncode, run.stderr, said(run)


code, _, what = read_on_the_small_side(7, 3)
expect(code == 3, f"three of seven give {what}")
code, warning, what = read_on_the_small_side(3, 1)
verdict(code == 3 or bool(warning), f"one of three gives {what}")
