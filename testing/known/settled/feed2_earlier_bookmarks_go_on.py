"""A program holds a bookmark of `412e7ab7`, and the whole mesh is upgraded. Meanwhile the logger trims its log and goes on.

Right: the new follower prints just the new rows. With --control the logger only goes on.
"""

# Play: 20 s, steady

from _known import *


def follow(bookmarks, last):
    words = mesh.ada.command("tail", "--follow", "--all", "--json", "--bookmarks", "-", "gauge/")
    child, printed = spawn(words, stdin=sp.PIPE, stdout=sp.PIPE), b""
    child.stdin.write(bookmarks)
    child.stdin.close()
    for line in child.stdout:
        if "row" in (news := json.loads(line)):
            printed += f"{news['row']}\n".encode()
        elif rows(last, last) in printed:
            child.kill()
            return printed, line
    raise AssertionError("the follower has ended")


mesh = Mesh(program=old("412e7ab7"))
mesh.ada.start()
mesh.gauge.put("level.csv", rows(1, 100), "--wait")
_, bookmark = follow(b"", 100)
for node in mesh.nodes:
    node.stop()
    node.program = BIN
for node in *mesh.A, mesh.ada:
    node.start()
mesh.gauge.put("level.csv", rows(50 if FAULT else 101, 120), "--wait")
printed, _ = follow(bookmark, 120)
verdict(printed != rows(101, 120), f"of 20 new rows, {len(printed.splitlines())} were printed")
