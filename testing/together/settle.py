"""Curing every trouble, and then requiring that all arrives, that no alert stays, and that every way of reading agrees."""

from . import ways
from .model import now
from .reads import TICKS
from .story import PATIENCE_S, Failure, wait_until

DRAWS = ["ls --versions --objects --exact --version", "get --version", "sync --timeout", "status --check", "write-off"]

# A scan saves at least this much of each file.
SCAN_BYTES = 16 << 20
# An archive can count as dark for 20 s after its last heartbeat, and an alert about copies comes after 30 s.
ALERT_PATIENCE_S = 30 + PATIENCE_S
# Of the names in one folder, such as a backlog, only so many are read in every way.
NAMES_READ = 6
# Each of these cures needs those before it, and all the others.
LAST_CURES = ["stopped", "partition", "over allowance", "stolen", "rot", "cloned"]


def settle(mesh):
    while troubles := [(machine, trouble) for machine in mesh.machines for trouble in machine.troubles]:
        machine, trouble = min(troubles, key=lambda it: _urgency(it[1]))
        machine.cure(trouble)
    for gateway in mesh.gateways:
        catch_up(mesh, gateway)
    await_agreement(mesh)
    for gateway in mesh.gateways:
        mesh.sync(gateway, quietly=True)
        gateway.disk.heard.update(gateway.disk.producer.writes())
        gateway.disk.heard.update(write for write in gateway.station.all_writes() if write.must_show)
    wait_until("alert outlasts its cure", lambda: _alert(mesh), ALERT_PATIENCE_S)
    mesh.admin.must("status", "--check", quietly=True)
    _learn_what_arrived(mesh)
    mesh.causes.clear()
    mesh.alerts.clear()
    for gateway in mesh.all_gateways:
        gateway.has_restarted = False
    for station in mesh.stations:
        station.is_sending = False


def await_agreement(mesh):
    wait_until("stands still", lambda: _disagreement(mesh))


def catch_up(mesh, gateway):
    """Waits until all that a running gateway has, in its outbox and on its card, is replicated."""
    disk = gateway.disk
    mesh.sync(gateway)
    if disk.is_saving_again:
        await_scans(mesh, gateway, 2 + _scans(gateway))
    for write in disk.unscanned.values():
        _await_file(mesh, gateway, write.name, write.data)
    mesh.sync(gateway, quietly=True)
    disk.confirm_files()


def await_scans(mesh, gateway, scans):
    """A file that is made after one scan's file has arrived can only be found by a later scan."""
    (gateway.card / TICKS).mkdir(exist_ok=True)
    gateway.station.first_tick_at = min(gateway.station.first_tick_at, now())
    for _ in range(scans):
        name = f"{TICKS}/{mesh.scratch('tick').name}.csv"
        (gateway.card / name).write_bytes(b"tick\n")
        _await_file(mesh, gateway, f"{gateway.station.name}/{name}", b"tick\n")
        (gateway.card / name).unlink()


def compare_all_ways(mesh, reads, dice):
    for station in mesh.stations:
        reader = dice.choice(mesh.analysts)
        while not _compare_while_at_rest(mesh, reads, dice, reader, station):
            mesh.tell(f"a write of a lost disk of {station.name} arrived between two reads", depth=2)
            _learn_what_arrived(mesh)


def _compare_while_at_rest(mesh, reads, dice, reader, station):
    """A killed gateway's last bytes can still be on a slow link when the digests agree, and nothing shows that.

    So two ways may differ only if the station has such a write, and the mesh has gained an object meanwhile. Then this
    gives False, and everything is compared again.
    """
    before = _object_ids(mesh.archives)
    try:
        _compare(mesh, reads, dice, reader, station)
    except Failure as failure:
        if failure.kind != "ways disagree" or not station.abandoned:
            raise
        await_agreement(mesh)
        if not any(name == station.name for name, _ in _object_ids(mesh.archives) - before):
            raise
        return False
    finally:
        station.is_written_off = False
    return True


def _object_ids(machines):
    listings = (machine.ask("ls", "--objects", quietly=True).lines() for machine in machines)
    return {(line["station"], line["id"]) for lines in listings for line in lines}


def _compare(mesh, reads, dice, reader, station):
    if station.abandoned and dice.random() < 0.5:
        _write_off(mesh, station)
    sizes = reads.listing(reader, station, dice)
    # The first two archives may have rotted, and `recover read` rightly says so even after a repair.
    folders = [reads.mirror(mesh.admin, station), reads.rescue(dice.choice(mesh.archives[2:]), station)]
    reads.rows(reader, station)
    # Those that were written most often come first.
    names = sorted(station.writes, key=lambda name: -len(station.writes[name]))
    for name in names[:NAMES_READ]:
        answers = reads.every_way(reader, name) + [folder[name] for folder in folders if name in folder]
        _require_agreement(mesh.name(name), answers, sizes.get(name))
        reads.some_bytes(reader, name, dice)
        _describe_an_early_version(mesh.name(name), reader)
    reads.rescue_every_version(dice.choice(mesh.archives[2:]), station)


def _write_off(mesh, station):
    mesh.administer("write-off", "--yes")
    station.is_written_off = True


def _require_agreement(expected, answers, listed_size):
    plain = answers[0]
    if plain.is_refused and not expected.may_refuse:
        # Only a doubt about this very file stops it, so each way that insists must give the same bytes.
        given = [answer for answer in answers if not answer.is_refused]
        if not all(answer.word for answer in given if answer.data is not None):
            expected.fail("ways disagree", f"{plain}; but {[str(answer) for answer in given]}")
        plain, answers = given[0], given
    for answer in answers[1:]:
        if plain.is_refused:
            agrees = answer.data is None or bool(answer.word)
        else:
            is_told = bool(answer.word or answer.aside) >= bool(plain.word)
            agrees = answer.data == plain.data and (plain.data is None or is_told)
        if not agrees:
            expected.fail("ways disagree", f"{plain}; but {answer}")
    if not plain.is_refused and listed_size != (None if plain.data is None else len(plain.data)):
        expected.fail("ways disagree", f"{plain}; but `ls` gave the size {listed_size}")


def _describe_an_early_version(expected, reader):
    """`ls --version` must describe what `get --version` gives, even if the file has since grown or been replaced."""
    name = expected.name
    ids = [line["id"] for line in reader.ask("ls", "--objects", name, quietly=True).lines() if line["name"] == name]
    for id in ids[:1]:
        read = reader.ask("get", name, "--version", id, quietly=True)
        listed = reader.ask("ls", "--exact", name, "--version", id, quietly=True)
        if not read.code and [(it["id"], it["size"]) for it in listed.lines()] != [(id, len(read.out))]:
            expected.fail("ways disagree", f"`get --version {id}` gave {len(read.out)} bytes; but `ls` gave {listed}")


def _urgency(trouble):
    return LAST_CURES.index(trouble) if trouble in LAST_CURES else -1


def _await_file(mesh, gateway, name, data):
    """A long file takes several scans, and so may any file that waits behind it."""
    wait_until(
        "watched file never arrives", lambda: _not_arrived(mesh, gateway, name, data), _scans(gateway) * PATIENCE_S
    )


def _scans(gateway):
    return 1 + sum(len(write.data) for write in gateway.disk.files.values()) // SCAN_BYTES


def _not_arrived(mesh, gateway, name, data):
    mesh.sync(gateway, quietly=True)
    if name in gateway.station.writes:
        # This is when a file is most likely to be only partly here.
        mesh.name(name).judge(ways.get(mesh, mesh.admin, name))
    versions = mesh.admin.ask("ls", "--versions", name, quietly=True).lines()
    for version in versions:
        if version["name"] == name and version["size"] >= len(data):
            if mesh.admin.ask("get", name, "--version", version["id"], quietly=True).out.startswith(data):
                return None
    return (
        f"{name} has {len(data)} bytes, and its versions {[it['size'] for it in versions]}. Alerts: {gateway.alerts()}"
    )


def _disagreement(mesh):
    statuses = {}
    for machine in mesh.archives + mesh.analysts:
        statuses[machine.name] = mesh.sync(machine, quietly=True)
    views = {name: (it["roster"]["digest"][:8], it["objects"]["digest"][:8]) for name, it in statuses.items()}
    if len(set(views.values())) > 1:
        return f"the digests differ: {views}"
    for archive in mesh.archives:
        objects = statuses[archive.name]["objects"]
        if objects["held"] != objects["known"]:
            return f"{archive.name} has {objects}"
    for analyst in mesh.analysts:
        holders = statuses[analyst.name]["holders"]
        if holders["live"] != holders["total"]:
            return f"{analyst.name} counts {holders}"
    return None


def _alert(mesh):
    for machine in mesh.gateways + mesh.archives + mesh.analysts:
        if alerts := machine.alerts():
            # A gateway's alerts end on other machines at its next sync.
            for gateway in mesh.gateways:
                mesh.sync(gateway, quietly=True)
            return f"{machine.name} has {alerts}"
    return None


def _learn_what_arrived(mesh):
    """A put that was in doubt when its disk was lost is replicated now, if it arrived at all. No other may be missing."""
    ids = {id for _, id in _object_ids([mesh.admin])}
    for station in mesh.stations:
        for write in station.all_writes():
            if write.id in ids:
                write.is_replicated = True
            elif write.id and write.is_replicated:
                raise Failure("replicated object lost", f"{write.name}: {write}")
        station.abandoned = {write for write in station.abandoned if not write.is_replicated}
