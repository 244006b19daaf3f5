"""`tail --follow` printed rows twice with no crash, wipe or restore: the one row that two versions share, and a copy whose original
stays for over a minute.

Right: each row once. With --control the log is truncated at once, or the versions share two rows.
"""

# Play: 15 s, race, versions_share_one_row

from _known import *


def begin():
    mesh = Mesh()
    mesh.gauge.watch(mesh.logger)
    lines = mesh.ada.start().follow("tail", "gauge/level*", "--follow", "--all")
    return mesh, lambda: collections.Counter(it["row"] for it in lines)


def arrives(mesh, tally, row):
    mesh.gauge.settle()
    until(lambda: rows(row, row)[:-1].decode() in tally(), "the follower stands still", 120)


def judge(tally):
    twice = sum(count > 1 for count in tally().values())
    return twice, f"of {len(tally())} rows, the follower printed {twice} twice"


def versions_share_one_row():
    mesh, tally = begin()
    for last in 10, 20:
        mesh.gauge.put("level.csv", rows(last - (10 if FAULT else 11), last), "--wait")
        arrives(mesh, tally, last)
    return judge(tally)


def copy_whose_original_stays_for_a_while():
    mesh, tally = begin()
    log = mesh.logger / "level.csv"
    for last in 100, 200:
        append(log, rows(last - 99, last))
        arrives(mesh, tally, last)
    shutil.copy(log, mesh.logger / "level.csv.1")
    mesh.gauge.settle(90 if FAULT else 1)
    os.truncate(log, 0)
    append(log, rows(201, 203))
    arrives(mesh, tally, 203)
    assert sum(mesh.tally()[0].values()) == 203
    return judge(tally)


play(versions_share_one_row, copy_whose_original_stays_for_a_while)
