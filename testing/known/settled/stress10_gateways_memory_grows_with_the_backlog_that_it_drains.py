"""A gateway's memory grows with the number of objects in the backlog that it drains, to about twice its bound.

A gateway saves a million small objects with no link, and stays under 20 MiB. Once a fast link is back, it takes about
40 bytes more for each object that it sends.

That breaks P111 (a gateway stays within 32 MiB) and P113 (every queue has a bound). Right: it stays within 32 MiB. With
--control it saves as many, but syncs after each 20,000. With --slow the link carries 1 MB a second, and it does not
show.
"""

# Play: 45 s, race

from _stress import *

ada, [gauge], archives = mesh()
behind_a_link(gauge).link.block(archives if FAULT else [])
gauge.start(*(["--rate-limit", "1MB"] if "--slow" in sys.argv else []))
lot = tar((f"d/{n}", b"12345678") for n in range(20_000))
for _ in range(50):
    gauge("put", "--tar", "-", data=lot)
    if not FAULT:
        gauge("sync")
before = usage(gauge)[1]
gauge.link.block([])
gauge("sync", limit=600)
assert archives[0].status()["objects"]["held"] == 1_000_000
peak = usage(gauge)[1]
# The bound is for a release. The code of a debug build takes over 4 MiB more.
bound = 36 if "/debug/" in os.environ["BLINDMESH"] else 32
verdict(peak > bound, f"the gateway's peak was {before} MiB once all was saved, and {peak} MiB once it was sent")
