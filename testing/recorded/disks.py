"""Reads an archive's folder with tools/reader, which was written from FORMAT.md.

Its arguments are FOLDER, PHRASE, `open` or `count`, and NAME=FOLDER for each stolen laptop. `open` also decrypts it all.
"""

import json
import sys
from contextlib import suppress
from pathlib import Path

from blindmesh_reader import labels, objects
from blindmesh_reader.batches import Batch, read_batch
from blindmesh_reader.capsules import Capsule, Note
from blindmesh_reader.conventions import OpeningKey, Refused, digest
from blindmesh_reader.dataset import Dataset, _hash_at
from blindmesh_reader.folder import Folder, Place
from blindmesh_reader.phrase import RecoveryKey

from .content import sha

recovery_key, folder = RecoveryKey(sys.argv[2]), Folder(Path(sys.argv[1]), lambda *_: None)
mesh = recovery_key.mesh
entries = [(kind, payload) for kind, payload, _ in folder._entries("keys", lambda *_: None)]
seals = {payload[:32]: payload[32:] for kind, payload in entries if kind == 2}
capsules = {
    (id := Capsule(mesh, payload).id): Capsule(mesh, payload + seals.get(id, b""))
    for kind, payload in entries
    if kind == 1
}
notes = [Note(mesh, payload) for kind, payload in entries if kind == 3]
rewrapped = {note.subject for note in notes if not note.is_envelope and not note.is_reseal}
openable = {id for id in capsules if id in seals or id in rewrapped}


def chains_open_to(laptop):
    """Tries every key that the laptop has or can get from this disk, whatever the roster says."""
    chains, identity = {}, laptop / "identity"
    its_own = [Note(mesh, payload) for kind, payload, _ in Folder(laptop, lambda *_: None)._entries("keys", lambda *_: None) if kind == 3]
    own, generations = OpeningKey((identity / "opening.key").read_bytes()), {}
    kept = (identity / "envelopes").read_text().split() if (identity / "envelopes").exists() else []
    for note in [Note(mesh, bytes.fromhex(line)) for line in kept] + notes + its_own:
        if note.is_envelope:
            with suppress(Refused):
                generations[note.generation] = OpeningKey(
                    own.open(digest("envelope", mesh, note.generation + note.subject), note.payload)
                )
    for id in set(capsules) & set(seals):
        for reader in capsules[id].readers:
            with suppress(Refused):
                chains[id] = capsules[id].open_for(reader, generations.get(reader, own))
    for note in notes:
        if not note.is_envelope and note.generation in generations and note.subject in capsules:
            for chain in note.chains(capsules[note.subject], generations, own):
                chains[note.subject] = chain
    return chains


def recovered():
    """What the phrase gives back of each object."""
    dataset = Dataset(recovery_key, [folder], lambda *_: None, with_hidden=True)
    for found in dataset.objects:
        if place := found.sound_place():
            producer, data = dataset.roster.machines[found.producer].station, b"".join(found.plaintext(place))
            name, offset = f"{producer}/{found.label.name}", found.label.part.offset if found.label.part else 0
            yield found.id.hex()[:16], {"name": name, "offset": offset, "size": len(data), "sha": sha(data)}


laptops = {name: chains_open_to(Path(path)) for name, path in (word.split("=") for word in sys.argv[4:])}
held, opened, large = set(), {name: set() for name in laptops}, set()
for data, place in folder.batches():
    batch = read_batch(mesh, data)
    if not isinstance(batch, Batch):  # An account of losses has no objects.
        continue
    if batch.is_large:
        place = folder.large(batch.id)
        large.add(place.path.name)
    if place and {batch.capsule, batch.cover or batch.capsule} <= openable:
        for item in batch.items:
            with suppress(OSError, Refused):
                if _hash_at(place, item.size) == item.id:
                    held.add(item.id.hex()[:16])
            place = Place(place.path, place.offset + item.size)
    for name, chains in laptops.items():
        with suppress(Refused):
            for item, key in zip(batch.items, batch.keys(chains)) if chains else []:
                labels.open_label(objects.bind(key, mesh, batch.producer), item.id, item.label, item.label_version)
                opened[name].add(item.id.hex()[:16])
found = {"held": sorted(held), "opened_by": {name: sorted(ids) for name, ids in opened.items()}, "large": sorted(large)}
json.dump(found | ({"recovered": dict(recovered())} if sys.argv[3] == "open" else {}), sys.stdout)
