"""Files arrive in a watched folder faster than a look takes them up. `sync` does not end, though the gateway
has replicated more files than were there when it began. That breaks P62 and P113.

Right: it waits only for the earlier files, and those go first.
"""

# Play: 35 s, race

from _known import *

mesh = Mesh()
sp.run(["mount", "-t", "tmpfs", "-o", "size=1200m", "card", mesh.logger], check=True)
MOUNTS.append(mesh.logger)
mesh.gauge.watch(mesh.logger)
made, saved, is_over = [0], [0], threading.Event()
# The camera stays so many files ahead of the gateway. That is several rounds' worth, however slow this host is.
AHEAD = 3000


def camera():
    began, rate = time.monotonic(), 2000 if FAULT else 20
    while not is_over.wait(0.01):
        while not is_over.is_set() and made[0] < min((time.monotonic() - began) * rate, saved[0] + AHEAD):
            (mesh.logger / f"{made[0]:07}.jpg").write_bytes(b"\xff\xd8\0" + os.urandom(40))
            made[0] += 1


def slow_board():
    """The gateway gets a fifth of this host's speed."""
    while not is_over.wait(0.02):
        process.send_signal(signal.SIGSTOP)
        time.sleep(0.08)
        process.send_signal(signal.SIGCONT)


def count_saved():
    while not is_over.wait(0.2):
        saved[0] = mesh.A[0].count("known") + mesh.gauge.count("unreplicated")


process = mesh.gauge.p
background(slow_board)
background(count_saved)
background(camera)
time.sleep(1)
before, began = made[0], time.monotonic()
sync = spawn(mesh.gauge.command("sync"), stdout=sp.DEVNULL, stderr=sp.PIPE)
# It has 30 s, or on a slow host as long as the gateway takes to save far more than can have been there.
until(
    lambda: sync.poll() is not None or time.monotonic() - began > 30 and saved[0] > 3 * AHEAD,
    "the gateway stands still",
    seconds=240,
)
code, took = sync.poll(), time.monotonic() - began
is_over.set()
mesh.gauge.stop(9)
listed = mesh.ada.j("ls", "--names", "gauge/", ok=False)
arrived = sum(int(it["name"][6:13]) < before for it in listed)
ending = "has not ended" if code is None else f"exits {code}, stderr {sync.stderr.read()[:150]!r},"
verdict(
    code != 0,
    f"sync {ending} after {took:.0f} s; {arrived} of the {before} earlier files had arrived, and {len(listed) - arrived} later ones",
)
