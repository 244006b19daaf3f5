"""A pyarrow file system that wraps the mesh gives each name's first version to every later read.

`PyFileSystem(FSSpecHandler(fs))` is how pyarrow's manual wraps an fsspec file system, and a program makes it once. A read that
begins after a later version is confirmed gets the old one. It only warns, and says wrongly that the file was saved during that read.

It breaks P56 ("Every Python answer is whole or raises `NotWhole`"). Right: the later version, or `NotWhole`.
With --control each read has a wrapper of its own.
"""

# Play: 5 s, steady

import io

import pyarrow
import pyarrow.fs
import pyarrow.parquet

from blindmesh import NotWhole
from blindmesh.filesystem import FileSystem
from testing.known.mesh import Mesh
from testing.known.outcome import FAULT, setup, verdict

with Mesh() as mesh:
    (gauge,) = mesh.usual()
    files = FileSystem(mesh.admin.dir)

    def wrap():
        return pyarrow.fs.PyFileSystem(pyarrow.fs.FSSpecHandler(files))

    def save(levels):
        data = io.BytesIO()
        pyarrow.parquet.write_table(pyarrow.table({"Level": levels}), data)
        gauge.put("level.parquet", data.getvalue(), "--wait")

    def read(wrapper):
        try:
            return pyarrow.parquet.read_table("gauge/level.parquet", filesystem=wrapper)["Level"].to_pylist()
        except NotWhole:
            return None

    wrapper = wrap()
    save([0.4])
    setup(read(wrapper) == [0.4], "the first version is not read")
    save([0.4, 2.3])
    answers = [read(wrapper if FAULT else wrap()) for _ in range(3)]
    verdict([0.4] not in answers, f"three new reads of a file that has [0.4, 2.3] give {answers}")
