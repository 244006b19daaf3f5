"""An open file is sent to another process, as multiprocessing, dask and xarray do. The copy opens the name afresh, so
it reads the latest version: other bytes than `version=` asked for, or the rest of another version from the middle, and
no warning. That breaks "an open file is one version, however its name grows or changes meanwhile".

Right: the copy is the same version, or pickling fails.
"""

import pickle

import blindmesh

from ..mesh import Mesh
from ..outcome import FAULT, verdict

with Mesh() as mesh:
    admin, (gauge,) = mesh.admin, mesh.usual()
    files = blindmesh.FileSystem(dir=admin.dir)
    first = gauge.put("level.csv", b"older rows", "--wait")
    begun = files.open("gauge/level.csv")
    start = begun.read(3)
    gauge.put("level.csv", b"NEWER ROWS, AND MORE", "--wait")
    chosen = files.open("gauge/level.csv", version=first)
    try:
        begun, chosen = pickle.loads(pickle.dumps((begun, chosen))) if FAULT else (begun, chosen)
    except (TypeError, pickle.PicklingError):
        pass
    got = start + begun.read(), chosen.read()
    verdict(
        got == (b"older rows", b"older rows"),
        f"the file that was half read gives {got[0]}, and the chosen version {got[1]}",
    )
