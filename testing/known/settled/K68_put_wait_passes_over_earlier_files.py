"""`put --wait` exits 0, and says nothing, while a file that was saved before it is held back and has no other copy. A
script that deletes its files on that word deletes the only other one. That breaks P3 as it was first worded.

Right: it exits 3, or says how many files still wait.
"""

# Play: 5 s, steady

from _known import *

mesh = Mesh()
mesh.gauge.start(*["--hold-back", "*.mp4"] * FAULT)
mesh.gauge.put("flood.mp4", os.urandom(200_000))
put = mesh.gauge.may("put", "--wait", "--json", "--name", "done.txt", "-", data=b"1")
left = mesh.gauge.count("unreplicated")
verdict(
    is_silent(put) and left, f"put --wait exits {put.rc}, stderr {put.err!r}, with {left} earlier object on no archive"
)
