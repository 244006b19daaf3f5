"""Under shares, a courier's file with under one month of a gateway's allowance is refused at an archive that is not its
keeper.

There are twelve archives, all up, and `copies 3`. The gateway has an allowance of 2 MB a month, so 6 MB at once, and
has used none. `import` exits 3 however often it is repeated, and raises `over_allowance`. (An archive that has used up
its room refuses any file.)

That breaks SHARES.md ("Any archive can import a courier's file") and P20. Right: `import` exits 0. With --control it is
imported at a keeper.
"""

# Play: 10 s, race

from _share import *

A = [archive(f"big{i}", room="1TB") for i in range(3)] + [archive(f"a{i}", room="100MB") for i in range(9)]
lap, [gauge] = mesh(A, 3)
lap("allow", "2MB", "gauge")
settle(lap, A)
for n in range(30):
    gauge.put(f"f{n}", os.urandom(60_000))
gauge("export", ROOT / "trip")
at = A[-1] if FAULT else A[0]
runs = [at("import", "--json", ROOT / "trip", ok=False) for _ in range(3)]
verdict(
    runs[-1].rc,
    f"three imports exit {[r.rc for r in runs]}; the last had the problems {json.loads(runs[-1].out)['problems']}; alerts {at.alerts()}",
)
