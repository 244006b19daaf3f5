"""A new version has reached one archive, and one laptop has read it. That archive stalls, and another laptop reads the name.

Right, by P31's words: the new version, or a warning. The version is not replicated.
"""

import signal

from ..links import Firewall
from ..mesh import Mesh
from ..outcome import FAULT, is_honest, said, until, verdict

with Mesh() as mesh:
    (gauge,), (ben,) = mesh.usual(), mesh.enrol("analyst", ["ben"])
    lone, others = mesh.archives[0], mesh.archives[1:]
    gauge.put("level.csv", b"old\n", "--wait")
    far, near = Firewall(mesh.archives), Firewall(mesh.archives)
    far.guard(*others), near.guard(lone, gauge)
    for archive in mesh.archives:
        archive.restart()
    for archive in mesh.archives:
        archive.call("sync")
    ben.configure('keep = "own"')
    ben.start()
    gauge.start()
    gauge.call("sync")
    ben.call("get", "gauge/level.csv")
    far.allow(others), near.allow([lone])
    gauge.put("level.csv", b"new\n")
    gauge.call("sync", "--timeout", "2s", check=False)
    until(lambda: mesh.read("gauge/level.csv").stdout == b"new\n", "the new version reaches no archive")
    if FAULT:
        lone.process.send_signal(signal.SIGSTOP)
    read = ben.call("get", "gauge/level.csv", check=False)
    lone.process.send_signal(signal.SIGCONT)
    verdict(is_honest(read, b"new\n"), said(read), is_race=FAULT)
