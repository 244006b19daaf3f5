"""A `sync` or `put --wait` never ends if its gateway is removed between the receipts and the announcement.

Three of seven archives pause for a few seconds, as in a storm, so a write has its three receipts and waits to be
announced. An admin's removal of the gateway arrives just then. The node hears of it: `status` says `removed`. The
commands that were waiting wait for ever, though every archive is up again.

That breaks P113 (every wait has a bound) and P108. Right: they end, with "this machine has been removed" or with exit
3. With --control another gateway is removed, and both end.
"""

# Play: 78 s, race

from _stress import *

ada, [gauge, other], archives = mesh(7, ("gauge", "other"))
behind_a_link(gauge).link.block(archives[4:])
gauge.start()
gauge.put("first", b"0", "--wait")
ada("remove", "gauge" if FAULT else "other", "--yes", "--not-stolen", "--unclosed", "--sync-timeout", "0s")
open(ROOT / "last", "w").write("1")
for it in archives[4:]:
    it.p.send_signal(signal.SIGSTOP)
begin = lambda *words: sp.Popen([BIN, "--dir", gauge.dir, *words], stdout=sp.DEVNULL, stderr=sp.DEVNULL)
gauge.put("second", b"0")
waiting = {"put --wait": begin("put", "--wait", ROOT / "last"), "sync": begin("sync")}
atexit.register(lambda: [it.kill() for it in waiting.values()])
assert within(20, lambda: (lambda it: it["held"] == 3 and not it["unreplicated"])(gauge.status()["objects"]))
time.sleep(1)
assert all(it.poll() is None for it in waiting.values())
ada.start()
assert within(20, lambda: archives[0].status()["roster"]["removed"] == 1)
time.sleep(0.5)
for it in archives[4:]:
    it.p.send_signal(signal.SIGCONT)
within(75, lambda: all(it.poll() is not None for it in waiting.values()))
codes = {name: it.poll() for name, it in waiting.items()}
verdict(
    None in codes.values(),
    f"the node's state is {gauge.status()['state']}; exit codes (None: still waiting after 75 s): {codes}",
)
