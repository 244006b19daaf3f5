"""One flipped bit on the gateway's card loses an object that `put` had confirmed as saved. That breaks B16.

Right: the object arrives all the same.
"""

# Play: 5 s, steady

from _known import *

mesh = Mesh()
data = noise(9000)
saved = mesh.gauge.put("level.txt", data)
FAULT and rot_unsent(mesh.gauge)
sync, read = mesh.gauge.may("sync"), mesh.ada.may("get", "--stale", saved)
verdict(read.out != data, f"sync exits {sync.rc}; get: {said(read)}")
