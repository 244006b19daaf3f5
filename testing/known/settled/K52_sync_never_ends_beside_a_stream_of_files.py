"""Files arrive in a watched folder faster than a look takes them up. `sync` runs into its timeout, though the gateway
has replicated more files than were there when it began. That breaks P62 and P113.

Right: it waits only for the earlier files, and those go first.
"""

# Play: 35 s, race

from _known import *

mesh = Mesh()
sp.run(["mount", "-t", "tmpfs", "-o", "size=1200m", "card", mesh.logger], check=True)
MOUNTS.append(mesh.logger)
mesh.gauge.watch(mesh.logger)
made, is_over = [0], threading.Event()


def camera():
    began = time.monotonic()
    while not is_over.wait(0.01):
        while not is_over.is_set() and made[0] < (time.monotonic() - began) * (2000 if FAULT else 20):
            (mesh.logger / f"{made[0]:07}.jpg").write_bytes(b"\xff\xd8\0" + os.urandom(40))
            made[0] += 1


def slow_board():
    """The gateway gets a fifth of this host's speed."""
    while not is_over.wait(0.02):
        process.send_signal(signal.SIGSTOP)
        time.sleep(0.08)
        process.send_signal(signal.SIGCONT)


process = mesh.gauge.p
background(slow_board)
background(camera)
time.sleep(1)
before, began = made[0], time.monotonic()
sync = mesh.gauge.may("sync", "--timeout", "30s")
took = time.monotonic() - began
is_over.set()
mesh.gauge.stop(9)
listed = mesh.ada.j("ls", "--names", "gauge/", ok=False)
arrived = sum(int(it["name"][6:13]) < before for it in listed)
assert sync.rc == 0 or len(listed) > 1.5 * before, f"this host is too slow: it has sent only {len(listed)} files"
verdict(
    sync.rc,
    f"sync exits {sync.rc} after {took:.0f} s, stderr {sync.err[:150]!r}; {arrived} of the {before} earlier files had arrived, and {len(listed) - arrived} later ones",
)
