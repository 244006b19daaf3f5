"""Every frozen case gives what it should, or is refused for exactly its named reason."""

import io
import json
import unittest
from pathlib import Path

from blindmesh_reader import deltas, labels, lines, objects, orders, packing
from blindmesh_reader.batches import Batch, read_batch, read_head
from blindmesh_reader.capsules import Capsule, Note
from blindmesh_reader.conventions import OpeningKey, Refused, hashed
from blindmesh_reader.handouts import Handout
from blindmesh_reader.phrase import RecoveryKey
from blindmesh_reader.roster import Roster

VECTORS = Path(__file__).parents[3] / "testing/vectors/frozen"
NOT_HEXADECIMAL = {"phrase", "slices", "size", "own_len", "request", "ticket"}


def as_bytes(value):
    return [as_bytes(item) for item in value] if isinstance(value, list) else bytes.fromhex(value)


def as_json(value):
    return json.loads(json.dumps(value, default=bytes.hex))


def pick(thing, names):
    return {name: getattr(thing, name) for name in names.split()}


def decrypt(bound, ciphertext):
    return b"".join(objects.Payload(bound, io.BytesIO(ciphertext), len(ciphertext)).pieces())


def run_phrase(phrase):
    key = RecoveryKey(phrase)
    opening = {"opening_seed": key.opening_key.seed, "sealing_key": key.opening_key.sealing_key}
    return pick(key, "machine mesh signing_seed") | opening


def run_object(mesh, producer, key, ciphertext=b"", slices=()):
    ciphertext += b"".join((VECTORS / "three-chunks.bin").read_bytes()[start:end] for start, end in slices)
    plaintext = decrypt(objects.bind(key, mesh, producer), ciphertext)
    return {"id": hashed(ciphertext), "plaintext_blake3": hashed(plaintext), "plaintext_len": len(plaintext)}


def run_payload(payload, size):
    plaintext = b"".join(packing.unpack(lambda start, end: payload[start:end], len(payload), size))
    return {"plaintext_blake3": hashed(plaintext)}


def run_label(mesh, producer, key, id, sealed):
    label = labels.open_label(objects.bind(key, mesh, producer), id, sealed, 1)
    return pick(label, "md5 media_type name time_ns") | {"part": label.part and pick(label.part, "file offset")}


def run_label_2(mesh, producer, key, id, sealed):
    label = labels.open_label(objects.bind(key, mesh, producer), id, sealed, 2)
    part = label.part and {field: value for field, value in label.part._asdict().items() if value is not None}
    fields = label._asdict() | {"part": part}
    if not fields.pop("is_understood"):
        raise Refused("unknown-version")
    assert fields.pop("delta") is None
    assert not fields.pop("is_filed")
    assert fields.pop("warrant") is None
    return fields


def run_delta_label(mesh, producer, key, id, sealed):
    return labels.open_label(objects.bind(key, mesh, producer), id, sealed, 2).delta._asdict()


def run_delta(base, unpacked, size, own_len):
    return {"plaintext_blake3": hashed(b"".join(deltas.rebuild(io.BytesIO(base), io.BytesIO(unpacked), size, own_len)))}


def run_capsule(mesh, capsule, phrase=None, opening_seed=None, analyst=None):
    capsule = Capsule(mesh, capsule)
    if phrase:
        capsule.open_for_recovery(RecoveryKey(phrase).opening_key)
    else:
        capsule.open_for(analyst or capsule.generation, OpeningKey(opening_seed))
    after = {"after": capsule.after} if capsule.after else {}
    return pick(capsule, "commitment generation has_reader_seal heads id producer") | after


def run_batch(mesh, batch):
    batch = Batch(mesh, batch)
    items = [pick(item, "id size") for item in batch.items]
    era = {"era": batch.era._asdict(), "has_old_labels": batch.has_old_labels} if batch.era else {}
    outbox = {} if batch.outbox_start is None else pick(batch, "outbox_start")
    waiting = [[it.positions.start, it.positions.stop, it.life, it.end] for it in batch.waiting or []]
    outbox |= {"waiting": waiting} if waiting else {}
    return pick(batch, "capsule cover cover_link first first_link id prev producer") | {"objects": items} | era | outbox


def run_account(mesh, batch):
    batch = read_batch(mesh, batch)
    return pick(batch, "first id prev") | batch.account._asdict() | (pick(batch, "follows") if batch.follows else {})


def run_head(mesh, head):
    return pick(read_head(mesh, head), "end first id outbox_start prev producer")


def run_read(phrase, capsules, batch, bodies):
    recovery = RecoveryKey(phrase)
    batch = Batch(recovery.mesh, batch)
    bodies = batch.split(bodies)
    capsules = [Capsule(recovery.mesh, capsule) for capsule in capsules]
    keys = batch.keys({capsule.id: capsule.open_for_recovery(recovery.opening_key) for capsule in capsules})
    read = []
    for item, key, body in zip(batch.items, keys, bodies):
        bound = objects.bind(key, recovery.mesh, batch.producer)
        label = labels.open_label(bound, item.id, item.label, item.label_version)
        plaintext = b"".join(objects.plaintext(bound, item, label, io.BytesIO(body)))
        read.append({"key": key, "name": label.name, "plaintext": plaintext})
    return read


def run_note(mesh, note, opening_seed, generation_key=None, capsule=None):
    note, key = Note(mesh, note), OpeningKey(opening_seed)
    if note.is_envelope:
        opened = {"recipient": note.subject, "secret": note.open_envelope(key, generation_key).seed}
    else:
        note.open_rewrap(key, Capsule(mesh, capsule))
        opened = {"capsule": note.subject}
    return pick(note, "author generation id") | opened


def run_handout(mesh, handout, opening_seed, capsule=None):
    handout, key = Handout(mesh, handout), OpeningKey(opening_seed)
    if capsule:
        handout.check_seed(key, Capsule(mesh, capsule))
    return pick(handout, "author guest producer capsule positions") | {"secret": handout.open(key)}


def run_roster(mesh, records):
    roster = Roster(mesh)
    for record in records:
        roster.take(record)
    state = roster.state()
    machines = [
        pick(machine, "name standing")
        | {"id": id, "role": machine.role.name.lower()}
        | {"trusted": None if machine.standing == "member" else sorted(state.tips(id))}
        for id, machine in sorted(state.machines.items())
    ]
    retracted = sorted(state.retracted())
    return {"generation": state.generation(), "heads": state.heads(), "machines": machines, "retracted": retracted}


def run_shares(mesh, records):
    roster = Roster(mesh)
    for record in records:
        roster.take(record)
    return {"copies": roster.state().copies(), "draining": roster.state().draining()}


def run_roster_2(mesh, records):
    roster = Roster(mesh)
    for record in records:
        roster.take(record)
    stations = [[machine.station, machine.place] for _, machine in sorted(roster.state().machines.items())]
    return run_roster(mesh, records) | {"stations": stations}


def run_line(request=None, ticket=None):
    if request:
        profile = lines.read_request(request)
        return pick(profile, "id name") | {"role": profile.role.name.lower()}
    roster, envelopes = lines.read_ticket(ticket)
    return {"envelopes": [note.id for note in envelopes], "heads": roster.state().heads(), "mesh": roster.mesh}


def run_order(mesh, signing_seed, mail, spool=b""):
    order, key = orders.read_order(mesh, mail), orders.order_key(mesh, signing_seed)
    return pick(order, "author serial gateway prev") | {
        "order_key": key.public_key().public_bytes_raw(),
        "instruction": orders.open_order(mesh, order, key),
        "ciphertext_blake3": order.attachment and hashed(orders.ciphertext_in(spool, order.attachment)),
    }


RUNNERS = {
    "phrases": run_phrase,
    "delta-labels": run_delta_label,
    "deltas": run_delta,
    "objects": run_object,
    "labels": run_label,
    "capsules": run_capsule,
    "batches": run_batch,
    "reads": run_read,
    "notes": run_note,
    "orders": run_order,
    "handouts": run_handout,
    "guests": run_roster,
    "rosters": run_roster,
    "lines": run_line,
    "labels-2": run_label_2,
    "batches-2": run_batch,
    "batches-3": run_batch,
    "heads": run_head,
    "accounts": run_account,
    "objects-2": run_object,
    "payloads": run_payload,
    "reads-2": run_read,
    "rosters-2": run_roster_2,
    "shares": run_shares,
}


def outcome(run, given):
    try:
        return {"gives": as_json(run(**{k: v if k in NOT_HEXADECIMAL else as_bytes(v) for k, v in given.items()}))}
    except Refused as reason:
        return {"refused": str(reason)}


class FrozenVectors(unittest.TestCase):
    def test_no_file_of_cases_is_left_out(self):
        self.assertEqual({path.stem for path in VECTORS.glob("*.json")}, {"archive", "lives", *RUNNERS})

    def test_each_case_gives_its_result_or_is_refused_for_its_reason(self):
        for file, run in RUNNERS.items():
            for case in json.loads((VECTORS / f"{file}.json").read_text()):
                with self.subTest(file=file, case=case["name"]):
                    expected = {key: case[key] for key in ("gives", "refused") if key in case}
                    self.assertEqual(outcome(run, case["given"]), expected)

    def test_a_station_is_in_doubt_until_the_admission_of_its_removed_gateway_is_chosen(self):
        cases = {case["name"]: case["given"] for case in json.loads((VECTORS / "rosters-2.json").read_text())}
        for name, count in [("a removed replacement that a thief has moved", 2), ("its true admission chosen", 0)]:
            roster = Roster(as_bytes(cases[name]["mesh"]))
            for record in as_bytes(cases[name]["records"]):
                roster.take(record)
            self.assertEqual(len(roster.state().doubted_stations()), count)
