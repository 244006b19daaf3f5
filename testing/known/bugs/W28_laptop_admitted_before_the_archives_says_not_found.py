"""A laptop joined before any archive had, so its ticket names none and it can reach nobody. Yet `get` says with exit 1
that a replicated file "was not found", and `ls` lists nothing with exit 0. README: "If an answer could be incomplete or
out of date, they are told".

Right: it says that it knows of no archive to ask. (--control: it joins after the archives.)
"""

from ..mesh import Mesh
from ..outcome import FAULT, said, verdict

with Mesh() as mesh:
    early = FAULT and mesh.enrol("analyst", ["ben"])
    (gauge,) = mesh.usual()
    (ben,) = early or mesh.enrol("analyst", ["ben"])
    gauge.put("level.csv", b"1.42", "--wait")
    get, ls = ben.call("get", "gauge/level.csv", check=False), ben.call("ls", check=False)
    verdict(
        get.stdout == b"1.42" or get.returncode == 3 or b"archive" in get.stderr, f"get: {said(get)}\n  ls: {said(ls)}"
    )
