"""A logger replaces its file after `--watch-delete` has deleted the last one, so the name reads as both, one after the other.
`get` warns that the file was joined. S3 answers 200 with those bytes, which the logger's file never had, and tells of the
doubt only in a header that clients do not show. That breaks "every way of reading says what `get` says".

Right: S3 gives the logger's file, or refuses, as it does wherever else `get` warns that the bytes may be wrong.
"""

from ..mesh import Mesh
from ..outcome import FAULT, until, verdict
from ..s3 import s3_get, start_s3

with Mesh() as mesh:
    (gauge,), file = mesh.usual(), mesh.folder() / "state.txt"
    flags = ["--watch", file.parent, "--watch-interval", "200ms", "--watch-finished-after", "1s"]
    file.write_bytes(b"OK\n")
    gauge.start(*flags, *(["--watch-delete"] if FAULT else []))
    mesh.until_reads("gauge/state.txt", b"OK\n")
    until(lambda: not FAULT or not any(file.parent.iterdir()), "the file is not deleted")
    file.write_bytes(b"FAILED\n")
    until(lambda: mesh.read("gauge/state.txt").stdout.endswith(b"FAILED\n"), "the second file does not arrive")
    gauge.call("sync")
    s3 = start_s3(mesh.admin)
    until(lambda: s3_get(s3, "gauge/state.txt")[0] != 503, "S3 does not become ready")
    status, body, doubt = s3_get(s3, "gauge/state.txt")
    verdict(status != 200 or body == b"FAILED\n", f"S3 gave {status} and {body!r}, with the doubt {doubt!r} in a header")
