"""A gateway watches two loggers' cards. Their file system keeps no time of birth, as with ext3, UBIFS, NFS and most FUSE mounts, and
the first file of each has the same inode number. Each logger has an SQLite database in WAL mode: one stays open, and the other is closed
between readings. The gateway lays the first's `-wal` over the second's database. `get` of the second then gives the first's
rows, and none of its own, with exit 0 and no warning.

Right: each name reads as its own database. With --control the cards keep times of birth.
With --picture a confirmed picture is deleted from one card as another is taken on the other. The first is then "not found".
With --moved-out a log is rotated out of one card's watched folder, and its last row is lost.
"""

# Play: 40 s, steady

import os
import sqlite3
import subprocess
import sys
import time

from ..mesh import Mesh
from ..outcome import FAULT, expect, said, setup, verdict, within


def card(mesh, name):
    folder, image = mesh.folder(name), mesh.root / f"{name}.img"
    with open(image, "wb") as file:
        file.truncate(32 << 20)
    for command in (["mkfs.ext4", "-qF", "-I", "128" if FAULT else "256", image], ["mount", "-o", "loop", image, folder]):
        run = subprocess.run(command, capture_output=True)
        setup(run.returncode == 0, f"{command[0]}: {run.stderr}")
    return folder


def database(path, site, count):
    connection = sqlite3.connect(path, isolation_level=None)
    connection.execute("pragma journal_mode=wal")
    connection.execute("create table readings(number, site)")
    connection.executemany("insert into readings values(?, ?)", [(number, site) for number in range(count)])
    return connection


def sites_in(data, scratch):
    scratch.write_bytes(data)
    connection = sqlite3.connect(f"file:{scratch}?immutable=1", uri=True)
    try:
        return connection.execute("select site, count(*) from readings group by site").fetchall()
    except sqlite3.DatabaseError as error:
        return str(error)
    finally:
        connection.close()


with Mesh() as mesh:
    [gauge] = mesh.usual()
    upper, lower = card(mesh, "upper"), card(mesh, "lower")
    flags = "--watch", upper, "--watch", lower, "--watch-interval", "2s"

    def get(name):
        gauge.call("sync", "--timeout", "10s", check=False)
        return mesh.admin.call("get", f"gauge/{name}", check=False)

    if "--picture" in sys.argv:
        first, second = os.urandom(20_000), os.urandom(30_000)
        (upper / "first.jpg").write_bytes(first)
        gauge.start(*flags)
        setup(within(60, lambda: get("first.jpg").stdout == first), "the first picture does not arrive")
        (upper / "first.jpg").unlink()
        (lower / "second.jpg").write_bytes(second)
        setup(within(60, lambda: get("lower/second.jpg").stdout == second), "the second picture does not arrive")
        read = get("first.jpg")
        verdict(read.stdout == first, f"the confirmed picture now gives {said(read)}")

    if "--moved-out" in sys.argv:
        rows = lambda site, numbers: "".join(f"2027-01-10T12:{it:02}:00,{site},1.{it:02}\n" for it in numbers)
        (upper / "level.csv").write_text(rows("upper", range(10)))
        (lower / "level.csv").write_text(rows("lower", range(10)))
        (upper / ".old").mkdir()
        gauge.start(*flags)
        setup(within(60, lambda: get("level.csv").stdout), "the log does not arrive")
        with open(upper / "level.csv", "a") as log:
            (upper / "level.csv").rename(upper / ".old/level.csv")
            log.write(rows("upper", [10]))
        is_right = within(20, lambda: get("level.csv").stdout.decode() == rows("upper", range(11)))
        verdict(is_right, f"the last row never arrives: {said(get('level.csv'))}")

    database(lower / "log.db", "lower", 50).close()
    kept_open = database(upper / "log.db", "upper", 20)
    gauge.start(*flags)
    setup(within(60, lambda: get("lower/log.db").returncode == 0), "the database does not arrive")
    for number in range(8):
        kept_open.execute("insert into readings values(?, 'upper')", (100 + number,))
        time.sleep(2.5)
        read = get("lower/log.db")
        sites = sites_in(read.stdout, mesh.root / "read.db") if read.returncode == 0 else None
        expect(
            sites == [("lower", 50)],
            f"the lower logger's database has 50 rows of its own, but `get` gives {sites}, exit {read.returncode}, {read.stderr}",
        )
    verdict(True, "")
