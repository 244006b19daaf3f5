"""An admin retracts one wrong version. A later version, which the gateway sends as a delta of it, cannot be read by
name, though it was confirmed. That breaks P5, P30 and P44.

Right: the later version reads, or is not confirmed.
"""

# Play: 10 s, race, copy_is_hidden_too

from _known import *


def begin():
    mesh = Mesh()
    mesh.radio = Firewall([mesh.gauge], mesh.A)
    file = mesh.root / "table.bin"
    file.write_bytes(os.urandom(400_000))
    mesh.gauge.start()
    return mesh, file, mesh.gauge.j("put", "--wait", file)[0]["id"]


def events_confirm_an_orphan():
    mesh, file, wrong = begin()
    events = mesh.gauge.follow("events")
    mesh.radio.allow([])
    FAULT and mesh.ada("retract", wrong)
    overwrite(file, 100_000, b"the correction")
    right = mesh.gauge.j("put", file)[0]["id"]
    mesh.radio.allow(mesh.A)
    told = lambda: [it["event"] for it in events if right in it.get("ids", [])]
    within(45, lambda: "announced" in told())
    time.sleep(5)
    read = mesh.ada.may("get", "gauge/table.bin")
    return told() and read.out != file.read_bytes(), f"events says {told()}; get: {said(read)}"


def copy_is_hidden_too():
    mesh, file, wrong = begin()
    overwrite(file, 100_000, b"another station's table")
    mesh.gauge("put", "--wait", file.rename(mesh.root / "other.bin"))
    retract = mesh.ada.may("retract", wrong) if FAULT else mesh.ada("sync")
    read = mesh.ada.may("get", "gauge/other.bin")
    return read.out != (
        mesh.root / "other.bin"
    ).read_bytes(), f"retract of table.bin: {said(retract)}; get other.bin: {said(read)}"


def watched_file_after_a_power_cut():
    """It needs the repository on $PYTHONPATH. The control only kills the node."""
    from testing.fleet.disks import Disk

    mesh = Mesh()
    gauge, file, folder = mesh.gauge, mesh.logger / "table.bin", mesh.gauge.image()
    shutil.rmtree(gauge.dir), gauge.dir.mkdir()
    card = Disk(gauge.dir, 400 << 20)
    MOUNTS.append(gauge.dir)
    assert os.path.ismount(gauge.dir)
    # By default, ext4 happens to write out a file that was truncated when it is closed.
    sp.run(["mount", "-o", "remount,noauto_da_alloc", gauge.dir], check=True)
    shutil.copytree(folder, gauge.dir, dirs_exist_ok=True)
    card.flush()
    file.write_bytes(os.urandom(400_000))
    gauge.watch(mesh.logger)
    gauge.settle(3)
    (wrong,) = mesh.ada.j("ls", "--objects", "gauge/")
    overwrite(file, 100_000, b"the correction")
    gauge.settle(1)
    gauge.stop(9)
    FAULT and card.cut_power()
    mesh.ada("retract", wrong["id"])
    gauge.watch(mesh.logger)
    reads = within(20, lambda: gauge.may("sync") and mesh.ada.may("get", "gauge/table.bin").out == file.read_bytes())
    return (
        not reads,
        f"the gateway's sync exits {gauge.may('sync').rc}, alerts {gauge.alerts()}; get: {said(mesh.ada.may('get', 'gauge/table.bin'))}",
    )


play(events_confirm_an_orphan, copy_is_hidden_too, watched_file_after_a_power_cut)
