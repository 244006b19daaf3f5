"""A mesh is founded with its archives. The founder's laptop is put back from its very first backup, and admits three others.
A read of a confirmed file then exits 3 while the first three are dark, and gives the file once they are back.
It never says "not found". That is B14 and P31.

With --control the laptop is not put back.
"""

# Play: 40 s, steady

from _known import *

mesh = Mesh.founded_with_archives()
ada = mesh.ada
shutil.copytree(ada.dir, mesh.root / "backup")
for archive in mesh.A:
    archive.start()
ada.put("level.txt", b"1.42", "--wait")
for archive in mesh.A:
    archive.stop()
if FAULT:
    shutil.rmtree(ada.dir)
    shutil.copytree(mesh.root / "backup", ada.dir)
for archive in mesh.enrol("archive", ["b0", "b1", "b2"]):
    archive.start()
ada.may("sync", "--timeout", "15s")
in_the_dark = ada.may("get", "ada/level.txt")
for archive in mesh.A:
    archive.start()
is_read = within(60, lambda: ada.may("get", "ada/level.txt").out == b"1.42")
verdict(in_the_dark.rc != 3 or not is_read, f"in the dark: {said(in_the_dark)}; read afterwards: {is_read}")
