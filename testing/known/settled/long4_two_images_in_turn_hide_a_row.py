"""An image of a card has a log's unsent row, and a second is taken once that has been sent. The first is put back, and sends the row
again with a new one, in the same era. Then the second is put back, with the log as it was, and goes on with it. The first image's new
row was in no listed file, and no reader warned. Ids decided that, so there are many logs, of which some are then renamed or emptied.

Right: `get -r` and the Python reader give the same files, which have every row, and each that repeats a row under a made-up name warns.
With --control the first image is not put back.
"""

# Play: 15 s, steady

from _known import *

mesh = Mesh()
gauge, logs = mesh.gauge, [mesh.logger / f"level-{it}.csv" for it in range(48)]
no_link = ["--proxy", "socks5://127.0.0.1:9"]
written = set()


def add(step, some=logs):
    for log in some:
        row = rows(*[100 * logs.index(log) + step] * 2)
        append(log, row)
        written.add(row.strip())


def save():
    """With no link, so that all the rows leave together."""
    gauge.watch(mesh.logger, *no_link)
    gauge.may("sync", "--timeout", "3s")
    gauge.stop()


def send():
    gauge.watch(mesh.logger)
    gauge.settle()
    gauge.stop()


add(0)
send()
add(1)
save()
first, as_they_were = gauge.image(), {log: log.read_bytes() for log in logs}
send()
second = gauge.image()
if FAULT:
    gauge.restore(first)
    add(2)
    save()
    send()
lost_branch = written - {row for data in as_they_were.values() for row in data.splitlines()}
gauge.restore(second)
for log in logs:
    log.write_bytes(as_they_were[log])
add(3)
send()
for log in logs[:16]:
    log.rename(f"{log}.1")
for log in logs[16:32]:
    log.write_bytes(b"")
add(4, logs[16:32])
send()
mesh.spread()

out = mesh.root / "copy"
got = mesh.ada("get", "-r", "gauge/", "-o", out, "--stale")
reader = Path(__file__).resolve().parents[3] / "tools/reader"
command = [sys.executable, "-Bm", "blindmesh_reader", "--out", mesh.root / "python", *(it.dir for it in mesh.A)]
python = sp.run(command, cwd=reader, input=mesh.ada.phrase, text=True, capture_output=True, check=True)
copies = [{it.name: it.read_bytes() for it in folder.rglob("level*")} for folder in (out, mesh.root / "python")]
hidden = [len(written - {row for data in files.values() for row in data.splitlines()}) for files in copies]
made_up = [name for name, data in copies[0].items() if "~" in name and data.splitlines()[-1] in lost_branch]
warned = [name for name in made_up if f"{name} may have rows" in python.stderr and mesh.ada.may("get", f"gauge/{name}").err]
verdict(
    any(hidden) or copies[0] != copies[1] or len(warned) != len(logs) * FAULT,
    f"{hidden} rows are in no listed file, {len(warned)} files warn, and the readers agree: {copies[0] == copies[1]}",
)
