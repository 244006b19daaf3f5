"""A laptop is removed at one archive, which is cut off from the other seven. A gateway has heard of it, and its card is then put back.
It starts, and can reach all eight, but that one answers three seconds late. It takes the seats' word and publishes, and the removed
laptop reads that (B7, P78).

Right: a start waits for every archive that answers. With --control the card is not put back.
"""

# Play: 30 s, race

from _known import *

walls = []
mesh = Mesh(8, prepare=lambda it: walls.extend([Firewall(it.A[:-1], it.A), Firewall([it.A[-1], it.ada], it.A)]))
gauge, ben, (*unaware, aware) = mesh.gauge, mesh.analyst("ben"), mesh.A
gauge.start().put("before.txt", b"1", "--wait")
ben("get", "gauge/before.txt")
mesh.spread()
gauge.stop(signal.SIGKILL)
radio, _ = Firewall([gauge], [aware]), Firewall([ben], unaware)
walls[0].allow(unaware), walls[1].allow([aware])
card = gauge.image()
mesh.ada("remove", "ben", "--yes", "--trust-nothing", "--sync-timeout", "3s")
until(lambda: gauge.may("sync", "--timeout", "3s") and "ben" in gauge.removed(), "the gateway does not hear")
assert not any("ben" in archive.removed() for archive in unaware)

FAULT and gauge.restore(card)
secret = gauge.put("after.txt", b"secret")
radio.allow(mesh.A)
aware.send(signal.SIGSTOP)
threading.Timer(3, aware.send, [signal.SIGCONT]).start()
gauge.start()
opens = within(15, lambda: ben.may("get", "--stale", secret).out == b"secret")
verdict(opens, f"the removed laptop reads what was published later: {opens}")
