"""A moment with too few file descriptors, while objects are being stored, still raises `disk_failed` for good. The
gateway then refuses every save, long after the limit is back. That breaks P20 and B14.

Right: saves work again once the limit is back. In --control it is never lowered.
"""

# Play: 20 s, race

import resource

from _known import *


def story(pick):
    mesh = Mesh()
    gauge = mesh.gauge.start()
    node, ends = pick(mesh), time.monotonic() + 15
    usual = resource.prlimit(node.p.pid, resource.RLIMIT_NOFILE)
    while time.monotonic() < ends and "disk_failed" not in node.alerts():
        gauge.may("put", "--name", "photo", "-", data=os.urandom(random.choice([2000, 2_000_000])))
        FAULT and resource.prlimit(node.p.pid, resource.RLIMIT_NOFILE, (3, usual[1]))
        time.sleep(0.3)
        resource.prlimit(node.p.pid, resource.RLIMIT_NOFILE, usual)
        time.sleep(0.3)
    is_stuck = not within(8, lambda: "disk_failed" not in node.alerts())
    return is_stuck, f"alerts {node.alerts()}; put: {said(gauge.may('put', '--name', 'level', '-', data=b'1'))}"


def gateway():
    return story(lambda mesh: mesh.gauge)


play(gateway)
