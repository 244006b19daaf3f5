"""A gateway whose `data` is empty at each boot (it is on a RAM disk, or under a read-only root) adds a run at each.
After 2,048 boots, which is 85 days of hourly ones, archives refuse all that it saves, for good. The cure that the alert
and the handbook give (a disk that lasts, and `data` moved out) is one more run, and is refused too. That breaks
"converges", and what it saves meanwhile is lost at each boot.

Right: an honest gateway is always replicated, or at least is once the handbook has been followed.
"""

from ..mesh import Mesh, alerts, wipe
from ..outcome import FAULT, said, setup, verdict

BY_COURIER = 2045

with Mesh() as mesh:
    # Thousands of fsyncs would take most of the time.
    for name in "gauge", "archive-0", "archive-1", "archive-2":
        mesh.small_disk(name, 500 << 20)
    (gauge,) = mesh.usual()
    # The first boots go by courier, only because that is quicker: by radio each new disk is shown every earlier run.
    for boot in range(BY_COURIER):
        if FAULT:
            wipe(gauge)
        gauge.put(f"{boot}.csv", b"1.42\n")
        if FAULT:
            gauge.call("export", mesh.root / "stick")
            mesh.archives[0].call("import", mesh.root / "stick")
            (mesh.root / "stick").unlink()
    for boot in range(BY_COURIER, BY_COURIER + 10):
        if FAULT:
            wipe(gauge)
        gauge.put(f"{boot}.csv", b"1.42\n")
        # The first is within the limit, and shows that nothing else is wrong.
        if gauge.call("sync", "--timeout", "5m" if boot == BY_COURIER else "30s", check=False).returncode:
            break
    else:
        verdict(True, "")
    setup(boot > BY_COURIER, "the first boot by radio failed, so the limit may not be the cause")
    print(f"boot {boot + 1} is not replicated; the archives say", [alerts(archive) for archive in mesh.archives])

    # The handbook's cure for `fork_refused`.
    wipe(gauge)
    for archive in mesh.archives:
        archive.restart()
    gauge.start()
    gauge.put("after-the-cure.csv", b"1.57\n")
    sync = gauge.call("sync", "--timeout", "60s", check=False)
    print(
        "after the cure, sync:",
        said(sync),
        "\nthe gateway says",
        alerts(gauge),
        "and the archives",
        [alerts(archive) for archive in mesh.archives],
    )
    verdict(sync.returncode == 0, f"refused from boot {boot + 1} on, even after the handbook's cure")
