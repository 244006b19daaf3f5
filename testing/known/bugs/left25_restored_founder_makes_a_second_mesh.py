"""A mesh is founded with no archives. The founder's laptop is put back from before it admitted any archive, and admits three others.
Neither half has heard of the other, so a read of a confirmed file gives a certain "not found".

It is what the fix of lead10 leaves, and breaks B14 and P31. Right: the read gives the file, or exits 3. With --control
the laptop is not put back.
"""

# Play: 15 s, race

from _keys import *

ada = found_by(Node("ada"))
backup = ada.image()
for archive in enrol(ada, "archive", [Node(f"a{n}") for n in range(3)], offline=True):
    archive.start()
ada.put("level.txt", b"1.42", "--wait")
FAULT and ada.restore(backup)
for archive in enrol(ada, "archive", [Node(f"b{n}") for n in range(3)], offline=True):
    archive.start()
until(lambda: ada.may("sync").rc == 0, "the laptop does not sync")
read = ada.may("get", "ada/level.txt")
verdict(read.rc != 3 and read.out != b"1.42", read.said)
