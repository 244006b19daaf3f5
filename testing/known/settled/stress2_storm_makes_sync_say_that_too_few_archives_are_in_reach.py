"""In a storm that fills the archives' lines, `sync` exits 3 with "too few archives are in reach", though a quorum
answers throughout.

Thirty archives have lines of 4 Mbit/s. Ten only dial, and ten are dark. A hundred gateways come back at once, each with
0.8 MB, and each runs `sync` with no timeout. All the data is replicated, and all along every live archive says that
reads are certain.

That breaks the rule that it succeeds with nearly half dark, P113 (an overloaded line makes a node slower) and the rule
that a busy archive does not look dark. Right: each `sync` waits, and exits 0. With --control the lines are fast.
"""

# Play: 600 s, race, heavy

from _stress import *

ada = found()
archives = enrol(ada, "archive", [f"a{n}" for n in range(20)] + [f"home{n}" for n in range(10)])
gateways = enrol(ada, "gateway", [f"g{n}" for n in range(100)])
for it in archives:
    it.flags = ["--rate-limit", "500kB"] if FAULT else []
each(Node.start, archives)
settle(ada, archives)
nowhere = next(PORTS)


def save_offline(gateway):
    open(gateway.dir / "config.toml", "w").write(f'proxy = "socks5://127.0.0.1:{nowhere}"\n')
    gateway("put", "--tar", "-", data=tar((f"f{n}", os.urandom(26_000)) for n in range(32)))
    os.remove(gateway.dir / "config.toml")


each(save_offline, gateways, 4)
dark = [] if "--all-up" in sys.argv else archives[::3]
each(Node.stop, dark)
live, certain, is_over = [it for it in archives if it not in dark], [], threading.Event()


def look():
    while not is_over.wait(3):
        certain.extend(it.status()["reads"]["certain"] for it in live)


(looker := threading.Thread(target=look, daemon=True)).start()
runs = each(lambda it: it.start()("sync", ok=False, limit=400), gateways, len(gateways))
is_over.set()
looker.join()
assert all(certain) and all(it.rc in (0, 3) for it in runs)
denied = sum("too few archives are in reach" in it.err for it in runs)
verdict(
    denied,
    f"{denied} of {len(runs)} syncs exited 3 with 'too few archives are in reach', while {len(live)} of 30 answered and a quorum is 16",
)
