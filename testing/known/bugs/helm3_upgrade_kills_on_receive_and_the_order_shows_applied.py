"""An upgrade kills a sent file's `on-receive` command half way, and the office sees the order as `applied` for good.

A gateway that was out of touch gets a logger's program and a rollout in one sync. The restart for the trial does not wait for
the command that loads the logger, kills it, and never runs it again.
Right: the command runs to its end, or the order shows as anything but `applied`.
"""

# Play: 40 s, steady


from ..mesh import Mesh
from ..outcome import FAULT, until, verdict, within
from ..releases import sign_release, stage

with Mesh() as mesh:
    (gauge,) = mesh.usual()
    admin, begun, ended = mesh.admin, mesh.root / "begun", mesh.root / "ended"
    gauge.configure(f"on-receive = 'touch {begun}; sleep 20; touch {ended}'")
    release = sign_release(mesh)
    gauge.call("sync")

    (mesh.root / "logger.cr1").write_text("BeginProg\n")
    admin.call("send", "gauge", mesh.root / "logger.cr1")
    if FAULT:
        admin.call("upgrade", "*", release)
    gauge.start()
    if FAULT:
        until(lambda: stage(admin) == "on_trial", "no trial begins")
    # A gateway that waits with the order until its trial has ended is right too.
    has_ended = within(30, ended.exists)
    gauge.call("sync")
    (order,) = admin.lines("orders")
    verdict(
        has_ended or order["state"] != "applied",
        f"the command began ({begun.exists()}) and never ended, but the order is {order['state']}: {order['why']}",
    )
