"""`recover read` into the folder of an earlier rescue replaces a newer file with an older one, and keeps a retracted
one, with exit 0.

The command itself advises to try another archive's folder. It names neither what it replaces nor what it leaves.
Refusing a folder that is not empty is a right answer.
"""

# Play: 5 s, race

from _ops import *

ada, A = mesh(4)
[gauge] = enrol(ada, "gateway", [Node("gauge", *WATCH)])
ada("sync"), gauge.start()
append(LOGGER / "level.csv", rows(0, 10))
false = gauge.put("false.csv", b"false\n")
gauge("sync"), A[0]("sync"), A[0].stop()
append(LOGGER / "level.csv", rows(10, 90))
gauge("sync"), ada("retract", false), A[1]("sync"), A[1].stop()
behind, current = A[0].dir, A[1].dir


def rescue_twice(out, first, second):
    for folders in [first, second][not FAULT :]:
        run = Node("nobody")(
            "recover",
            "read",
            "--stale",
            *[w for f in folders for w in ("--from", f)],
            "--output",
            ROOT / out,
            data=phrase(),
            ok=False,
        )
    print(run.said)
    return with_files(run, ROOT / out)


worse, better = (
    rescue_twice("one", [current], [behind] if FAULT else [current]),
    rescue_twice("two", [behind], [behind, current]),
)
is_cut = worse.rc == 0 and count_rows(worse)["gauge/level.csv"] < 100 and "level.csv" not in worse.err
is_kept = better.rc == 0 and "gauge/false.csv" in better.files and "false.csv" not in better.err
verdict(
    is_cut or is_kept,
    f"100 rescued rows were cut to fewer in silence: {is_cut}; the retracted file stays unnamed: {is_kept}",
)
