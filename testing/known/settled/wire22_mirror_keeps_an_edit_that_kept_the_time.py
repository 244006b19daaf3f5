"""`get -r` calls a copy "unchanged" for ever, if it was edited in place by a tool that keeps a file's time.

`exiftool -P -overwrite_original_in_place`, tag editors and `touch -r` all put the time back. A corrected header field
keeps the size too.

It breaks P42. Right: the copy is replaced. With --control the edit moves the time.
"""

# Play: 5 s, race

import os

from _client import put
from _mesh import FAULT, ROOT, bm, mesh, verdict

mesh()
put("level.csv", b"1,2400\n")
bm("ada", "get", "-r", "gauge/", "-o", ROOT / "data")
copy = ROOT / "data/gauge/level.csv"
before = copy.stat()
copy.write_bytes(b"1,0240\n")
if FAULT:
    os.utime(copy, ns=(before.st_atime_ns, before.st_mtime_ns))
run = bm("ada", "get", "-r", "gauge/", "-o", ROOT / "data")
verdict(copy.read_bytes() != b"1,2400\n", f"the copy has {copy.read_bytes()}; it said {run.stdout + run.stderr}")
