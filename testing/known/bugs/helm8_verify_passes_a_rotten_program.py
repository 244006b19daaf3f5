"""`verify` says "Intact" of a gateway whose new program has rotted, and of an archive whose patch has.

It reads nothing under `programs/`.
Right: it exits 3.
"""

# Play: 15 s, steady


from ..mesh import Mesh
from ..outcome import FAULT, said, until, verdict
from ..releases import sign_release, stage


def flip_a_bit(path):
    with open(path, "r+b") as file:
        middle = file.seek(path.stat().st_size // 2)
        byte = file.read(1)[0]
        file.seek(middle), file.write(bytes([byte ^ 1]))


with Mesh() as mesh:
    (gauge,) = mesh.usual()
    archive, release = mesh.archives[0], sign_release(mesh)
    gauge.start()
    gauge.call("sync")
    mesh.admin.call("upgrade", "*", release)
    gauge.call("sync", check=False)
    until(lambda: stage(mesh.admin) == "on_trial", "no trial begins")
    patches = lambda: list((archive.dir / "programs/attachments").glob("*"))
    until(patches, "the archive has no patch")
    gauge.stop()

    if FAULT:
        flip_a_bit(gauge.dir / "programs/blindmesh-a"), flip_a_bit(patches()[0])
    runs = {node.name: node.call("verify", check=False) for node in (gauge, archive)}
    wrong = [f"{name}: {said(run)}" for name, run in runs.items() if run.returncode != (3 if FAULT else 0)]
    verdict(not wrong, "; ".join(wrong))
