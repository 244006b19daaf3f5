"""A logger has mapped its table on an ordinary disk, where only a store to a clean page moves the file's times. The
gateway flushes what it saves, so a second store to that page must move them too, and `sync` must send it (P62).
"""

# Play: 15 s, race

import mmap

from _known import *

mesh = Mesh()
file = mesh.logger / "table.bin"
file.write_bytes(os.urandom(4096))
table = mmap.mmap(os.open(file, os.O_RDWR), 0)
table[100:105] = b"first"
mesh.gauge.watch(mesh.logger)
mesh.gauge.settle(4)
mesh.gauge.settle(1)
table[200:206] = b"second"
sync = mesh.gauge.settle(1)
mesh.gauge.stop(9)
read = mesh.ada("get", "gauge/table.bin")
verdict(read.out != file.read_bytes(), f"sync: {said(sync)}; the edit arrived: {b'second' in read.out}")
