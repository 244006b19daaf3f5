"""A restart of the gateway takes 90 confirmed readings of 100 out of a database's latest version, in silence. Its logger had died, and it
was renamed without its `-wal`, which is still in the folder and is never saved. With `watch-delete`, the database is then deleted.
That breaks B14, B16 and "a database that is moved is still saved with the commits in its `-wal` file" (WATCHING.md).

Right: it keeps its 100 readings, as with no restart (--control), or there is an alert.
"""
# Play: 20 s, steady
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
FAULT and gauge.watch(mesh.logger)
syncs = [time.sleep(2) or gauge.may("sync", "--timeout", "30s").rc for _ in range(2)]
count, read = readings()
verdict(count != 100 and not gauge.alerts(), f"{count} readings of 100; syncs exit {syncs}; alerts {gauge.alerts()}; listed: {sorted(mesh.files()[0])}; get: {said(read)}")
