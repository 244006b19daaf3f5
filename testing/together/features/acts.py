"""Writing, which many features need. Each act does it to the machine, and tells the model."""

import os
import time

from ...fleet.samples import tar
from ..story import Failure

# Few, so that writes meet. No name is both put and watched.
PUT_NAMES = ["notes.txt", "2027/photo.jpg"]
LOG_NAMES = ["level.csv", "2027/rain.dat"]
DAY_S = 86400


def pick(names, dice):
    return names[0] if dice.random() < 0.7 else dice.choice(names)


def put(mesh, gateway, files, *arguments, send=b"", times_s=None):
    """Runs `put` with arguments that should save `files`, in that order."""
    times_s = times_s or [gateway.clock_s()]
    reply = gateway.ask("put", *arguments, send=send)
    if reply.code and "full card" not in gateway.troubles:
        raise Failure("put failed", reply.error)
    ids = {line["name"].removeprefix(f"{gateway.station.name}/"): line["id"] for line in reply.lines()}
    if ids.keys() - files.keys() or not reply.code and len(ids) != len(files):
        raise Failure("put gave other names", f"{sorted(ids)}, for {sorted(files)}")
    disk = gateway.disk
    writes = [
        disk.save(name, data, times_s, ids[name]) if name in ids else disk.attempt(name, data, times_s)
        for name, data in files.items()
    ]
    mesh.tell(f"saved: {writes[0]}" + (f", and {len(writes) - 1} more" if writes[1:] else ""), depth=3)
    if "--wait" in arguments:
        disk.confirm_outbox()
    return writes


def put_one(mesh, gateway, name, data, *flags):
    return put(mesh, gateway, {name: data}, *flags, "--name", name, "-", send=data)[0]


def put_many(mesh, gateway, files):
    return put(mesh, gateway, files, "--tar", "-", send=tar(files, int(gateway.clock_s())))


def write_file(mesh, gateway, name, data, age_s=0, in_place=False):
    """The whole file appears at once, in the place of any that was there. That is not so `in_place`."""
    path, draft, written_s = gateway.card / name, gateway.card / "draft.tmp", time.time() - age_s
    path.parent.mkdir(exist_ok=True)
    draft = path if in_place else draft
    draft.write_bytes(data)
    os.utime(draft, (written_s, written_s))
    draft.rename(path)
    write = gateway.disk.write_file(name, data, file_times(gateway, written_s))
    mesh.tell(
        f"the logger of {gateway.name} writes {name}" + (", dated days ago" if age_s else "") + f": {write}", depth=2
    )


def log(mesh, gateway, name, rows):
    (append_rows if name in gateway.disk.files else write_file)(mesh, gateway, name, rows)


def append_rows(mesh, gateway, name, rows):
    with open(gateway.card / name, "ab") as file:
        file.write(rows)
    write = gateway.disk.append(name, rows, file_times(gateway, time.time()))
    mesh.tell(f"the logger of {gateway.name} adds {len(rows)} bytes to {name}: {write}", depth=2)
    return write


def write_something(mesh, gateway, dice):
    """Under a name that is in use, if there is one, and in the way that it was written before."""
    used = {name.split("/", 1)[1] for name in gateway.station.writes}
    names = [name for name in PUT_NAMES + LOG_NAMES if name in used] or PUT_NAMES + LOG_NAMES
    name = dice.choice(names)
    if name in PUT_NAMES or "no card" in gateway.troubles:
        put_one(mesh, gateway, name if name in PUT_NAMES else PUT_NAMES[0], mesh.contents(dice))
    else:
        log(mesh, gateway, name, mesh.rows(dice, dice.randint(1, 5)))
        mesh.let_watcher_scan()


def file_times(gateway, written_s):
    """The logger's clock is right. Where the gateway's is not, either time will do."""
    return [written_s, gateway.clock_s()] if gateway.clock_offset_s else [written_s]


def id_of(mesh, producer):
    """A member's id. Commands refuse a name that has meant several machines."""
    members = mesh.admin.must("members", quietly=True)
    return next(member["id"] for member in members if member["name"] == producer.name and not member["removed"])


def deny_thefts(mesh, removal):
    """Answers the question that a plain `remove` has left open, which must be an alert until then."""
    names = removal["theft_unanswered"]
    if bool(names) != ("theft_unanswered" in mesh.admin.alerts()):
        raise Failure("alert differs from the removal", f"{removal}: {mesh.admin.alerts()}")
    if names:
        mesh.administer("remove", *names, "--not-stolen", "--yes")
