"""Many `get` commands each read a large file into a slow pipe. Each read has a window of its own, so the laptop passes its 512 MiB.

That breaks P111 and P113. Right: reads wait for one budget. It takes the 800 clients of --crowd.
Without that there are 150, and with --control four.
"""

# Play: 40 s, race, heavy, --crowd

import resource

from _known import *

resource.setrlimit(resource.RLIMIT_NOFILE, (8192, 8192))
mesh = Mesh()
clients = 4 if not FAULT else 800 if "--crowd" in sys.argv else 150
mesh.gauge.start()
for n in range(4):
    mesh.gauge.put(f"film{n}.raw", os.urandom(60_000_000), "--wait")
ada = mesh.ada.start()
peak = lambda: int(Path(f"/proc/{ada.p.pid}/status").read_text().partition("VmHWM:")[2].split()[0]) >> 10
readers = [
    spawn(ada.command("get", f"gauge/film{n % 4}.raw", f"--range={n % 150 * 100_000}-"), stdout=sp.PIPE)
    for n in range(clients)
]
for _ in range(8):
    [it.stdout.read(2_000_000) for it in readers if peak() <= 512]
verdict(peak() > 512, f"with {clients} clients, the laptop's peak was {peak()} MiB")
