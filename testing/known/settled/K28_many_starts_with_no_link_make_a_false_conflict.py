"""A gateway with one sound card starts and saves seventy times with no link. Its newest version of a name arrives,
while the held-back files of the starts between do not. A read calls that a conflict of two disks. That breaks B14, P20
and P38.

Right: the read gives the newest version, as it does after ten starts (--control).
"""

# Play: 15 s, steady

from _known import *

mesh = Mesh()
gauge = mesh.gauge
gauge.configure('hold-back = ["*.jpg"]')
radio = Firewall([gauge], [])
gauge.put("first.txt", b"1")
gauge.put("second.txt", b"2")
gauge.put("level.txt", noise(200_000))
for n in range(70 if FAULT else 10):
    gauge.start().put(f"{n}.jpg", os.urandom(100))
    gauge.stop()
gauge.start().put("level.txt", b"new")
radio.allow(mesh.A)
gauge("sync", "--allow-held-back")
read = mesh.ada.may("get", "gauge/level.txt")
gauge.put("level.txt", b"newer", "--wait")
verdict(
    not is_silent(read) or read.out != b"new",
    f"get: {said(read)}; after a sync and another save it exits {mesh.ada.may('get', 'gauge/level.txt').rc}",
)
