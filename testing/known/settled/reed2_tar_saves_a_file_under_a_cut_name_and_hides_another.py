"""`put --tar` saves a file under a wrong name if a PAX record that ends with a line feed comes before its `path` record.

Such a record is an extended attribute or a comment. The name is then the header's stand-in, which is cut to 100 bytes, and has
a `?` for each letter that is not ASCII. `put` exits 0, the true name is not found, and a second such file hides the first.

It breaks P16 ("what it saves reads back exactly as it was written"). Right: both files under their names, or a refusal.
With --control the attribute has no line feed.
"""

# Play: 5 s, steady

import io
import tarfile

from testing.known.mesh import Mesh
from testing.known.outcome import FAULT, verdict

FILES = {"上流.csv": b"upstream,1.42\n", "下流.csv": b"downstream,0.31\n"}


def stream_of(name, data):
    stream, entry = io.BytesIO(), tarfile.TarInfo(name)
    entry.size, entry.pax_headers = len(data), {"SCHILY.xattr.user.note": "checked\n" if FAULT else "checked"}
    with tarfile.open(fileobj=stream, mode="w") as archive:
        archive.addfile(entry, io.BytesIO(data))
    return stream.getvalue()


with Mesh() as mesh:
    (gauge,) = mesh.usual()
    runs = {
        name: gauge.call("put", "--wait", "--tar", "-", data=stream_of(name, FILES[name]), check=False)
        for name in FILES
    }
    saved = [name for name, run in runs.items() if run.returncode == 0]
    wrong = [name for name in saved if mesh.read(f"gauge/{name}").stdout != FILES[name]]
    listed = [line["name"] for line in mesh.admin.lines("ls", "--names", "gauge/")]
    verdict(not wrong, f"`put --wait` confirmed {wrong}, and the station has only {listed}")
