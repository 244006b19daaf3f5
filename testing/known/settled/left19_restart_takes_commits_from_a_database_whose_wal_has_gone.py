"""A dead logger's database is renamed without its `-wal`, which is then deleted. A restart of the gateway saves the bare
file as the latest version, so 90 confirmed readings of 100 leave it, in silence.

It is what the fix of loss3 leaves, and breaks B14. Right: it keeps its 100 readings, as with no restart (--control), or
there is an alert.
"""

# Play: 20 s, race

import sqlite3

from _known import *


def log(count, ending):
    code = f"""import os, sqlite3
db = sqlite3.connect({str(mesh.logger / 'readings.db')!r}, isolation_level=None)
db.executescript('pragma journal_mode=wal; create table if not exists r(x)')
for _ in range({count}): db.execute('insert into r values(random())')
{ending}"""
    sp.run([sys.executable, "-c", code], check=True)


def readings():
    read, copy = mesh.ada.may("get", "gauge/april.db"), Path(tempfile.mkdtemp(dir=mesh.root)) / "copy.db"
    copy.write_bytes(read.out)
    return (read.out and sqlite3.connect(copy).execute("select count(*) from r").fetchone()[0]), read


mesh = Mesh()
gauge = mesh.gauge
log(10, "db.close()")
log(90, "os._exit(0)")
gauge.watch(mesh.logger)
gauge.settle(2)
(mesh.logger / "readings.db").rename(mesh.logger / "april.db")
until(lambda: gauge.settle() and readings()[0] == 100, "the renamed database never has all readings")
(mesh.logger / "readings.db-wal").unlink()
gauge.settle(2)
FAULT and gauge.watch(mesh.logger)
syncs = [time.sleep(2) or gauge.may("sync", "--timeout", "30s").rc for _ in range(2)]
count, read = readings()
verdict(count != 100 and not gauge.alerts(), f"{count} readings of 100; syncs exit {syncs}; alerts {gauge.alerts()}; listed: {sorted(mesh.files()[0])}; get: {said(read)}")
