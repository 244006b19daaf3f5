"""An archive whose address is a host's name listens only on IPv4, so nothing reaches a host that has only an IPv6
address.

Three such archives, enrolled as the README says, replicate nothing. One among others raises no alert, and no gateway
can dial it. `run --help` says that it listens on "that address's port". No page speaks of IPv6. That breaks P114 and
P6. Right: it listens on both families. In the control the name has an IPv4 address. It needs root, for a namespace with
its own hosts file.
"""

# Play: 30 s, race

import os
import sys

if not os.environ.get("IN_NAMESPACE"):
    os.execvpe("unshare", ["unshare", "-nm", sys.executable, "-B", *sys.argv], os.environ | {"IN_NAMESPACE": "1"})
from _user import *

subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
socket.socket(socket.AF_INET6).bind(("::1", 0))
(ROOT / "hosts").write_text(f"{'::1' if FAULT else '127.0.0.1'} archive.test\n")
subprocess.run(["mount", "--bind", ROOT / "hosts", "/etc/hosts"], check=True)
bm("ada", "init", "--name", "ada")
archives = ["a1", "a2", "a3"]
requests = [
    bm(name, "request", "--role", "archive", "--name", name, "--address", f"archive.test:741{name[1]}")
    for name in archives
]
(ROOT / "archives").write_bytes(b"".join(it.stdout for it in requests))
bm("ada", "admit", "--role", "archive", "--out", ROOT / "ticket", ROOT / "archives")
enrol("gateway", ["gauge"])
for name in archives:
    bm(name, "join", ROOT / "ticket")
    start(name)
start("gauge")
put("gauge", "level.csv", b"1.42\n")
synced = bm("gauge", "sync", "--timeout", "25s", check=False)
verdict(synced.returncode, f"sync exits {synced.returncode}, and says {synced.stderr[:90]}")
