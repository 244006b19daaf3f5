"""Reads one machine's disk with the reader that was written from FORMAT.md. JSON in, and JSON out."""

import json
import sys
from contextlib import suppress
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[2] / "tools/reader"))

from blake3 import blake3
from blindmesh_reader import labels, objects
from blindmesh_reader.batches import Batch
from blindmesh_reader.capsules import Capsule, Note
from blindmesh_reader.conventions import OpeningKey, Refused, digest
from blindmesh_reader.dataset import Dataset, _hash_at
from blindmesh_reader.folder import Folder, Place
from blindmesh_reader.phrase import RecoveryKey

from .clients import MARK

_CAPSULE, _READER_SEAL, _NOTE = 1, 2, 3


class Keys:
    def __init__(self, mesh, folder):
        entries = [(kind, payload) for kind, payload, _ in folder._entries("keys")]
        seals = {payload[:32]: payload[32:] for kind, payload in entries if kind == _READER_SEAL}
        bare = {Capsule(mesh, payload).id: payload for kind, payload in entries if kind == _CAPSULE}
        self.capsules = {id: Capsule(mesh, payload + seals.get(id, b"")) for id, payload in bare.items()}
        self.notes = [Note(mesh, payload) for kind, payload in entries if kind == _NOTE]


def held(mesh, folder):
    """The objects whose bytes match their ids, and that both the phrase and an analyst could open from here."""
    keys = Keys(mesh, folder)
    rewrapped = {note.subject for note in keys.notes if not note.is_envelope and not note.is_reseal}
    openable = {id for id, capsule in keys.capsules.items() if capsule.has_reader_seal or id in rewrapped}
    for data, place in folder.batches():
        batch = Batch(mesh, data)
        place = folder.large(batch.id) if batch.is_large else place
        if place and {batch.capsule, batch.cover or batch.capsule} <= openable:
            for item in batch.items:
                if _hash_at(place, item.size) == item.id:
                    yield item.id.hex()
                place = Place(place.path, place.offset + item.size)


def recovered(key, folder):
    """What the phrase gives back: the name and the plaintext's hash of each object, and where a part lies."""
    dataset = Dataset(key, [folder], _ignore, with_hidden=True)
    for found in dataset.objects:
        if place := found.sound_place():
            name = f"{dataset.roster.machines[found.producer].name}/{found.label.name}"
            span = found.label.part and [found.label.part.offset, found.end()]
            yield found.id.hex(), [name, blake3(b"".join(found.plaintext(place))).hexdigest(), span]


def stolen(mesh, folder, laptop):
    """The objects here that open to the keys on a laptop, whatever the roster says."""
    keys, own_key = Keys(mesh, folder), OpeningKey((laptop / "identity/opening.key").read_bytes())
    kept = [Note(mesh, bytes.fromhex(line)) for line in _lines(laptop / "identity/envelopes")]
    generations = {}
    for note in kept + keys.notes + Keys(mesh, Folder(laptop, _ignore)).notes:
        if note.is_envelope:
            with suppress(Refused):
                context = digest("envelope", mesh, note.generation + note.subject)
                generations[note.generation] = OpeningKey(own_key.open(context, note.payload))
    chains = {}
    for capsule in keys.capsules.values():
        for reader in capsule.readers:
            with suppress(Refused):
                chains[capsule.id] = capsule.open_for(reader, generations.get(reader, own_key))
    for note in keys.notes:
        if not note.is_envelope and note.generation in generations and note.subject in keys.capsules:
            for chain in note.chains(keys.capsules[note.subject], generations, own_key):
                chains[note.subject] = chain
    for batch in (Batch(mesh, data) for data, _ in folder.batches()):
        with suppress(Refused):
            for item, key in zip(batch.items, batch.keys(chains)):
                labels.open_label(objects.bind(key, mesh, batch.producer), item.id, item.label, item.label_version)
                yield item.id.hex()


def exposed(folder, log):
    """The files with a name or plaintext in them, both of which carry the mark, or with a decryption key."""
    files = [path for path in [*folder.rglob("*"), log] if path.is_file()]
    return [str(path) for path in files if path.name == "opening.key" or MARK.encode() in path.read_bytes()]


def _lines(path):
    return path.read_text().split() if path.exists() else []


def _ignore(_subject, _problem):
    """A torn end is no fault. What counts is whether the objects are there."""


def main(folder, log, phrase, occasion, recover=False, laptops=None):
    key, disk = RecoveryKey(phrase), Folder(Path(folder), _ignore)
    found = {"occasion": occasion, "held": sorted(set(held(key.mesh, disk))), "exposed": exposed(disk.path, Path(log))}
    if recover:
        found["recovered"] = dict(recovered(key, disk))
        found["stolen"] = {name: list(stolen(key.mesh, disk, Path(path))) for name, path in laptops.items()}
    return found


if __name__ == "__main__":
    json.dump(main(**json.load(sys.stdin)), sys.stdout)
