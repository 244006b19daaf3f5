"""A name may have 1,024 bytes, but a disk takes 255 in one step: 86 Japanese characters from a Windows share are too
many. Such a file is saved and replicated, and `get` reads it, but `recover read` cannot write it from any archive, and
says to try another archive's folder. That breaks the rescue of every file from one archive's folder and the phrase.

Right would be to write it under a shorter name, with a warning. `--control` uses a name that fits.
"""

from ..mesh import Mesh
from ..outcome import FAULT, verdict

with Mesh() as mesh:
    [gauge] = mesh.usual()
    gauge.put("\u6c34" * (86 if FAULT else 60) + ".csv", b"1.20\n", "--wait")
    phrase, rescued, archive = mesh.root / "phrase", mesh.root / "rescued", mesh.archives[0]
    phrase.write_text(mesh.phrase)
    archive.stop()
    run = archive.call(
        "recover", "read", "--from", archive.dir, "--phrase-file", phrase, "--output", rescued, check=False
    )
    print(f"exit {run.returncode}: {run.stderr.decode()[-130:]!r}")
    verdict(
        any(path.is_file() and path.read_bytes() == b"1.20\n" for path in rescued.rglob("*")),
        "a replicated file cannot be rescued",
    )
