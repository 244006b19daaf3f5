"""The founder's laptop is put back from before it admitted any archive, and admits three others. Neither half has heard of
the other, so a read of a confirmed file gives a certain "not found".

It is what the fix of lead10 leaves, and breaks B14 and P31. Right: the read gives the file, or exits 3. With --control
the laptop is not put back.
"""

# Play: 10 s, steady

from _ops import *

ada = Node("ada")
ada("init", "--name", "ada")
ada.backup()
for archive in enrol(ada, "archive", [Node(f"a{n}") for n in range(3)]):
    archive.start()
ada.put("level.txt", b"1.42", "--wait")
FAULT and ada.restore()
for archive in enrol(ada, "archive", [Node(f"b{n}") for n in range(3)]):
    archive.start()
assert within(60, lambda: ada("sync", ok=False).rc == 0)
read = ada("get", "ada/level.txt", ok=False)
verdict(read.rc != 3 and read.out != b"1.42", read.said)
