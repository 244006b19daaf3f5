"""A gateway deletes a seal once its objects are replicated, and does not overwrite it. A thief who reads the card's
free blocks finds it, and with a stolen laptop opens those objects. That breaks "a stolen gateway and a stolen laptop
together cannot open what the gateway has replicated".

Right: the seal is nowhere on the card.
"""

import subprocess

from ...promises.disk import Disk
from ..keys import copy_of, courier_entries
from ..links import Link
from ..mesh import Mesh, syncs_until, tree
from ..outcome import setup, verdict

with Mesh() as mesh:
    Disk(mesh.folder("gauge"), 64 << 20)
    (gauge,), link, file = mesh.usual(), Link(), mesh.root / "file"
    link.guard(gauge).cut()
    gauge.put("level.csv", b"1.42\n")
    copy_of(gauge, "copy", whole=True).call("export", file)
    ((_, (capsule,), _),) = [fields[0] for kind, fields in courier_entries(file.read_bytes()) if kind == 2]
    piece = capsule[-64:]
    is_in_a_file = lambda: any(piece in data for data in tree(gauge.dir).values())
    setup(is_in_a_file(), "the seal is not in the outbox")
    link.up = True
    syncs_until(gauge, lambda: not is_in_a_file(), "the seal stays in a file")
    subprocess.run(["sync", "--file-system", gauge.dir], check=True)
    verdict(
        piece not in (mesh.root / "gauge.ext4").read_bytes(),
        "no file has the seal, and the card still has",
        is_race=True,
    )
