"""`put --tar --wait` exits 0 though two different files of its stream get one name, if the stream has no folder's entry
and the second file was written after the stream began. The second hides the first, with only a remark.

It is what the fix of gate7 leaves, and breaks P16. Right: `put` fails, or both are listed. With --control they have two
names.
"""

# Play: 5 s, race

from _known import *

mesh = Mesh()
north, south = mesh.logger / "north", mesh.logger / "south"
second = "level.csv" if FAULT else "level2.csv"
north.mkdir(), south.mkdir()
# The first file is more than a pipe holds, so `tar` waits while the second logger writes.
(north / "level.csv").write_bytes(rows(1, 20_000))
(south / second).write_bytes(rows(30_000, 30_010))
tar = spawn(["tar", "cf", "-", "-C", north, "level.csv", "-C", south, second], stdout=sp.PIPE)
put = spawn(mesh.gauge.start().command("put", "--tar", "--wait", "-"), stdin=sp.PIPE, stdout=sp.DEVNULL, stderr=sp.PIPE)
put.stdin.write(tar.stdout.read(200_000))
time.sleep(2)
append(south / second, rows(30_011, 30_011))
errors = put.communicate(tar.stdout.read())[1]
files = mesh.files()[0]
verdict(put.returncode == 0 and len(files) < 2, f"put exits {put.returncode} and says {errors}; get -r gives {[*files]}")
