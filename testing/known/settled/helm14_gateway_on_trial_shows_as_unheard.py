"""A gateway that is on trial, and in touch, shows as `unheard` once the same release is rolled out to more stations.

docs/UPGRADES.md suggests naming a few stations before '*'. Their reports name the first command for the rest of their trials.
Right: it shows as `on_trial`.
"""

# Play: 30 s, steady


from ..mesh import Mesh
from ..outcome import FAULT, until, verdict, within
from ..releases import sign_release, stage

with Mesh() as mesh:
    gauge, _ = mesh.usual(gateways=("gauge", "weir"))
    admin, release = mesh.admin, sign_release(mesh)
    gauge.start()
    gauge.call("sync")
    admin.call("upgrade", "gauge", release)
    gauge.call("sync", check=False)
    until(lambda: stage(admin) == "on_trial", "no trial begins")

    if FAULT:
        admin.call("upgrade", "*", release)
    is_shown = within(20, lambda: gauge.call("sync", check=False) and stage(admin) == "on_trial")
    verdict(is_shown, f"after many syncs the office sees {stage(admin)}, and the gateway itself {stage(gauge)}")
