"""What the scripts about keys share. `opened_by` uses the Python reader, so it needs the checkout on PYTHONPATH."""

import contextlib
import subprocess

from _node import *


def enrol(admin, role, nodes, *flags, offline=False):
    admit(admin, role, nodes, *(["--sync-timeout", "0s"] if offline else []), *flags)
    return nodes if len(nodes) > 1 else nodes[0]


def mesh(count=3, *archive_flags):
    """The admin `ada`, which is stopped, and running archives."""
    Node.limit_s = 120
    ada = found_by(Node("ada"))
    archives = enrol(ada, "archive", [Node(f"a{n}", *archive_flags) for n in range(count)], offline=True)
    for archive in archives:
        archive.start()
    ada("sync")
    return ada, archives


def opened_by(laptop, disks, ciphertext):
    """Name -> bytes, of all that the keys in the folder `laptop` open, by the seals in the folders `disks`, as FORMAT.md
    describes. `ciphertext` is the folder of an archive, of which only batches and bodies are used."""
    import cbor2

    from tools.reader.blindmesh_reader import batches, labels, objects
    from tools.reader.blindmesh_reader.capsules import Capsule, Note
    from tools.reader.blindmesh_reader.conventions import SEAL_BYTES, OpeningKey, Refused, digest
    from tools.reader.blindmesh_reader.folder import Folder
    from tools.reader.blindmesh_reader.handouts import Handout

    mesh_id = bytes.fromhex(json.loads((laptop / "identity/profile.json").read_text())["mesh"])
    own, folder = OpeningKey((laptop / "identity/opening.key").read_bytes()), lambda path: Folder(path, lambda *_: None)

    def each(parse, many):
        for one in many:
            try:
                yield parse(one)
            except Refused:
                pass

    entries = [payload for disk in [laptop, *disks] for _, payload, _ in folder(disk)._entries("keys", lambda *_: None)]
    if (laptop / "identity/envelopes").exists():
        entries += map(bytes.fromhex, (laptop / "identity/envelopes").read_text().split())
    notes = list(each(lambda it: Note(mesh_id, it), entries))
    secret = lambda it: (
        it.generation,
        OpeningKey(own.open(digest("envelope", mesh_id, it.generation + it.subject), it.payload)),
    )
    generations = dict(each(secret, (it for it in notes if it.is_envelope)))

    # A reader seal follows its capsule's id in a key log, and the rest of its capsule in an outbox.
    files, chains = [path.read_bytes() for disk in [laptop, *disks] for path in disk.rglob("*") if path.is_file()], {}
    handouts = list(each(lambda it: Handout(mesh_id, it), entries))
    for data in set(folder(ciphertext).capsules()):
        for known in each(lambda it: Capsule(mesh_id, it), [data]):
            bare = data[: len(data) - SEAL_BYTES * len(known.reader_seals)]
            after = (piece for file in files for mark in (bare, known.id) for piece in file.split(mark)[1:])
            copies = {bare + piece[: SEAL_BYTES * len(known.readers)] for piece in after}
            tries = [(it, reader) for it in each(lambda it: Capsule(mesh_id, it), copies) for reader in it.readers]
            found = list(each(lambda it: it[0].open_for(it[1], generations.get(it[1], own)), tries))
            for note in (it for it in notes if not it.is_envelope and it.subject == known.id):
                found += note.chains(known, generations, own)
            found += each(lambda it: known.chain(it.open(own)), (it for it in handouts if it.capsule == known.id))
            chains.update((known.id, chain) for chain in found)

    # Each object that opens may be a librarian's sheet, with the keys of others in it.
    shut, opened, loose = [], {}, set()
    for data, place in folder(ciphertext).batches():
        batch = batches.read_batch(mesh_id, data)
        if isinstance(batch, batches.Batch) and place:
            place, offset = folder(ciphertext).large(batch.id) if batch.is_large else place, 0
            for item, key in zip(batch.items, next(each(batch.keys, [chains]), [None] * batch.count)):
                shut.append((batch.producer, item, place.path, place.offset + offset, key))
                offset += item.size

    def read(producer, item, path, offset, key):
        bound = objects.bind(key, mesh_id, producer)
        label = labels.open_label(bound, item.id, item.label, item.label_version)
        with open(path, "rb") as file:
            file.seek(offset)
            return label.name, b"".join(objects.plaintext(bound, item, label, file))

    def keys_in(value):
        if isinstance(value, bytes) and len(value) % 32 == 0:
            yield from (value[at : at + 32] for at in range(0, len(value), 32))
        for inner in value.values() if isinstance(value, dict) else value if isinstance(value, list) else []:
            yield from keys_in(inner)

    while True:
        before = len(loose)
        for entry in list(shut):
            for name, data in each(lambda key: read(*entry[:4], key), [entry[4]] if entry[4] else list(loose)):
                shut.remove(entry)
                opened[name] = data
                with contextlib.suppress(Exception):
                    loose.update(keys_in(cbor2.loads(data[1:])) if name == "library" else [])
                break
        if len(loose) == before:
            return opened


def copy_of(node, name):
    """The folder of a node as a thief takes it."""
    shutil.rmtree(ROOT / name, ignore_errors=True)
    subprocess.run(["cp", "-a", node.dir, ROOT / name], stderr=subprocess.DEVNULL)
    return ROOT / name


def left_to_do(archives):
    """How many capsules the archives have yet to rewrap, and to erase."""
    access = [archive.status()["access"] for archive in archives]
    return sum(it["to_rewrap"] for it in access), sum(it["to_erase"] for it in access)
