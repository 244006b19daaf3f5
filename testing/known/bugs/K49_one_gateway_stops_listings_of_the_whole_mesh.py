"""One gateway reports a loss, as whoever has it can make it do at any time. Every listing of the whole mesh then fails,
and S3 gives no name of any other station. And one that has forked its log forty times gets its honest history refused.
That breaks P35, P13 and B4.

Right: the other stations are listed, and the honest card's data is taken.
"""

# Play: 5 s, race, loss_stops_listings

from _known import *


def loss_stops_listings():
    mesh = Mesh()
    (weir,), gauge = mesh.enrol("gateway", ["weir"]), mesh.gauge
    mesh.settle()
    weir.put("level.txt", b"1", "--wait")
    gauge.put("level.txt", noise(9000))
    FAULT and rot_unsent(gauge)
    gauge.start()
    until(
        lambda: gauge.may("sync") and mesh.ada.may("get", "gauge/level.txt").rc == 3 * FAULT, "the loss is not reported"
    )
    ls, s3 = mesh.ada.may("ls"), serve_s3(mesh.ada)[0]
    try:
        listed = [it["Key"] for it in s3.list_objects_v2(Bucket="blindmesh")["Contents"]]
    except s3.exceptions.ClientError as error:
        listed = [error.response["ResponseMetadata"]["HTTPStatusCode"]]
    return (
        b"weir/level.txt" not in ls.out or "weir/level.txt" not in listed,
        f"ls exits {ls.rc}, and has the other station: {b'weir/level.txt' in ls.out}; S3 lists {listed}",
    )


def forks_shut_out_the_honest_card():
    mesh = Mesh()
    gauge = mesh.gauge
    gauge.put("level.txt", b"1", "--wait")
    card = gauge.image()
    for n in range(40 if FAULT else 4):
        gauge.put(f"junk-{n}", b"x")
        gauge("export", mesh.root / f"stick-{n}")
        child = spawn(mesh.ada.command("import", mesh.root / f"stick-{n}"), stdout=sp.DEVNULL, stderr=sp.DEVNULL)
        gauge.restore(card)
        if not within(10, lambda: child.poll() is not None) or child.poll():
            child.kill()
            break
    honest = gauge.start().put("honest.txt", b"2")
    sync = gauge.may("sync", "--timeout", "30s")
    return (
        mesh.ada.may("get", "--stale", honest).out != b"2",
        f"after {n} forks, the honest card's sync: {said(sync)}; alerts {gauge.alerts()} {mesh.A[0].alerts()}",
    )


play(loss_stops_listings, forks_shut_out_the_honest_card)
