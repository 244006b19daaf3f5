"""After a laptop's removal, a gateway's backlog is under a stale capsule. One hostile archive that gets it first drops
the capsule's seal, and passes on in its place a garbage rewrap that is signed with the removed laptop's key. Honest
archives take that for a key, and sign receipts. The gateway lets go, and no analyst can ever open the data without the
phrase. That breaks "replicated: three archives have stored what a reader needs to open it", and "a removed laptop
causes no outage".

Right: an archive signs no receipt on the strength of a rewrap that it cannot check while the producer still has the
seal.
"""

import os
import shutil
import struct
import zlib

from blindmesh_reader.capsules import Capsule

from ..keys import Key, courier_entries, records_of
from ..mesh import Mesh, alerts
from ..outcome import FAULT, said, until, verdict, within


def write_log(archive, folder, records):
    """Adds a log to a stopped archive's folder."""
    marker, log, folder = os.urandom(8), b"", archive.dir / "data" / folder
    for kind, payload in records:
        header = marker + struct.pack("<BII", kind, len(payload), zlib.crc32(payload))
        log += header + struct.pack("<I", zlib.crc32(struct.pack("<Q", len(log)) + header)) + payload
    folder.mkdir(exist_ok=True)
    number = 1 + max((int(it.name[:16], 16) for it in folder.glob("*-*")), default=0)
    (folder / f"{number:016x}-{marker[::-1].hex()}").write_bytes(log)


with Mesh() as mesh:
    (gauge,), (ben,), ada = mesh.usual(archives=4), mesh.enrol("analyst", ["ben"]), mesh.admin
    for node in (ada, ben, gauge):
        node.call("sync")
    gauge.put("backlog.csv", b"1.42\n")
    ada.call("remove", "ben", "--yes")
    ada.start()

    # A file stands for the radio here, since the ordinary program would relay the upload unchanged.
    file, hostile, key = mesh.root / "file", mesh.archives[0], Key(ben)
    ada.call("export", file)
    gauge.call("import", file)
    gauge.call("export", file)
    ((batch, sealed, bodies),) = [fields[0] for kind, fields in courier_entries(file.read_bytes()) if kind == 2]
    keys = []
    for number, data in enumerate(sealed):
        capsule = Capsule(key.mesh, data)
        keys.append((1, data[:-1168]))
        if number == 0 and FAULT:
            heads = key.heads(records_of(ben))
            note = (
                b"\1\1"
                + key.id
                + struct.pack("<H", len(heads))
                + b"".join(heads)
                + capsule.generation
                + b"\1"
                + capsule.id
                + os.urandom(48)
            )
            keys.append((3, key.sign("note", note)))
        else:
            keys.append((2, capsule.id + data[-1168:]))
    hostile.stop()
    write_log(hostile, "keys", keys)
    write_log(hostile, "segments", [(2, batch), (3, bodies)])
    shutil.rmtree(hostile.dir / "data/index", ignore_errors=True)
    hostile.start()
    within(120, lambda: all(it.status()["objects"]["held"] == 1 for it in mesh.archives))

    gauge.call("sync")
    until(lambda: gauge.status()["objects"]["unreplicated"] == 0, "the gateway still waits")
    print("The gateway says that all is replicated. The hostile archive is switched off.")
    hostile.stop()
    is_read = within(45, lambda: ada.call("get", "gauge/backlog.csv", check=False).stdout == b"1.42\n")
    print("ada$ get:", said(ada.call("get", "gauge/backlog.csv", check=False)), alerts(ada))

    verdict(is_read, "an object that counts as replicated opens to no analyst")
