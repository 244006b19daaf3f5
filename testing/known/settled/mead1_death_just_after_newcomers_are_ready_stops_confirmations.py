"""A mesh of three has admitted two more. One of the three dies as soon as both say `ready`, and a write is still confirmed.
That is B14. A newcomer says `ready` only once it is on the list, since a list of three cannot be handed over without all of them.

With --control the death comes twenty seconds later. With --late one newcomer starts twenty seconds after the other, which is
not ready meanwhile unless it is on the list.
"""

# Play: 45 s, steady

from _known import *

mesh = Mesh()
mesh.gauge.put("level.txt", b"1.42", "--wait")
newcomers = mesh.enrol("archive", ["new", "spare"])
mesh.ada("sync")
time.sleep(1)
is_ready = lambda it: it.status().get("state") == "ready"
newcomers[0].launch()
if not ("--late" in sys.argv and within(20, lambda: is_ready(newcomers[0]))):
    newcomers[1].launch()
    until(lambda: all(map(is_ready, newcomers)), "the newcomers do not catch up")
time.sleep(0 if FAULT else 20)
mesh.A[0].stop(signal.SIGKILL)
time.sleep(10)
mesh.gauge.put("level.txt", b"1.43")
sync = mesh.gauge.may("sync", "--timeout", "30s")
verdict(sync.rc, f"with four of five archives up, sync: {said(sync)}")
