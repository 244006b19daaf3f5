"""`upgrade --stop` exits 0 with "Gateways that are on trial go back" and "is sent at the next sync", but the trial goes on.

The laptop had no link just then, and had not heard of the other admin's rollout. A stop names only the rollouts that it knows.
Right: the gateway goes back after the laptop's next sync, or the command fails.
"""

# Play: 60 s, steady


from ..mesh import Mesh
from ..outcome import FAULT, until, verdict, within
from ..releases import sign_release, stage

with Mesh() as mesh:
    (gauge,) = mesh.usual()
    (ben,) = mesh.enrol("analyst", ["ben"], "--admin")
    admin, release = mesh.admin, sign_release(mesh)
    ben.call("sync")
    ben.stop()
    gauge.start()
    gauge.call("sync")
    admin.call("upgrade", "gauge", release)
    gauge.call("sync", check=False)
    until(lambda: stage(admin) == "on_trial", "no trial begins")

    if not FAULT:
        ben.call("sync")
    for archive in mesh.archives:
        archive.stop()
    stop = ben.call("upgrade", "--stop", check=False)
    for archive in mesh.archives:
        archive.start()
    until(lambda: ben.call("sync", check=False).returncode == 0, "the laptop cannot sync")
    is_back = stop.returncode != 0 or within(
        40, lambda: ben.call("sync", check=False) and gauge.call("sync", check=False) and stage(admin) != "on_trial"
    )
    verdict(is_back, f"the trial goes on, though the stop gave {(stop.stdout + stop.stderr).decode()!r}")
