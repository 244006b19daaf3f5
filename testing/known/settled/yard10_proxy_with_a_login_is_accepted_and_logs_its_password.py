"""`--proxy socks5://USER:PASSWORD@HOST:PORT` can never work, so it must be refused, and its password kept out of the log.

In the control the proxy has no login.
"""

# Play: 5 s, steady

from _ops import *

ada, A = mesh(3)
proxy = f"socks5://{'radio:hunter2@' if FAULT else ''}127.0.0.1:1"
[weir] = enrol(ada, "gateway", [Node("weir", "--proxy", proxy)])
try:
    weir.start()
except AssertionError:
    assert FAULT
    verdict("hunter2" in Path(f"{weir.dir}.log").read_text(), "the setting is refused")
weir.put("level.csv", b"1.42\n"), weir("sync", "--timeout", "2s", ok=False)
lines = [line for line in Path(f"{weir.dir}.log").read_text().splitlines() if "hunter2" in line]
verdict(lines, f"{len(lines)} lines of the log have the password: {lines[:1]}")
