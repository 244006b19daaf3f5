"""Reads an archive's folder with tools/reader, which was written from FORMAT.md: FOLDER PHRASE [STOLEN LAPTOP]."""

import json
import sys
from contextlib import suppress
from pathlib import Path

from blindmesh_reader import labels, objects
from blindmesh_reader.batches import Batch
from blindmesh_reader.capsules import Capsule, Note
from blindmesh_reader.conventions import OpeningKey, Refused, digest
from blindmesh_reader.dataset import _hash_at
from blindmesh_reader.folder import Folder, Place
from blindmesh_reader.phrase import RecoveryKey

mesh, folder = RecoveryKey(sys.argv[2]).mesh, Folder(Path(sys.argv[1]), lambda *_: None)
entries = [(kind, payload) for kind, payload, _ in folder._entries("keys")]
seals = {payload[:32]: payload[32:] for kind, payload in entries if kind == 2}
capsules = {
    (id := Capsule(mesh, payload).id): Capsule(mesh, payload + seals.get(id, b""))
    for kind, payload in entries
    if kind == 1
}
notes = [Note(mesh, payload) for kind, payload in entries if kind == 3]
rewrapped = {note.subject for note in notes if not note.is_envelope and not note.is_reseal}
openable = {id for id in capsules if id in seals or id in rewrapped}

chains = {}
if len(sys.argv) > 3:  # Try every key that the laptop has or can get from this disk, whatever the roster says.
    identity = Path(sys.argv[3]) / "identity"
    own, generations = OpeningKey((identity / "opening.key").read_bytes()), {}
    kept = (identity / "envelopes").read_text().split() if (identity / "envelopes").exists() else []
    for note in [Note(mesh, bytes.fromhex(line)) for line in kept] + notes:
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

held, opened, large = set(), set(), set()
for data, place in folder.batches():
    batch = Batch(mesh, data)
    if batch.is_large:
        place = folder.large(batch.id)
        large.add(place.path.name)
    if place and {batch.capsule, batch.cover or batch.capsule} <= openable:
        for item in batch.items:
            with suppress(OSError, Refused):
                if _hash_at(place, item.size) == item.id:
                    held.add(item.id.hex()[:16])
            place = Place(place.path, place.offset + item.size)
    with suppress(Refused):
        for item, key in zip(batch.items, batch.keys(chains)) if chains else []:
            labels.open_label(objects.bind(key, mesh, batch.producer), item.id, item.label, item.label_version)
            opened.add(item.id.hex()[:16])
json.dump({"held": sorted(held), "opened": sorted(opened), "large": sorted(large)}, sys.stdout)
