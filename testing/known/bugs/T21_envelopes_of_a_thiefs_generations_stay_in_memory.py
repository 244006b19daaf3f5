"""A thief with an admin's laptop admits analysts of its own, signs hundreds of generations, and sends an envelope of each
for each of them. An archive keeps up to 64 MiB of them in memory, at several times their size, so thousands of
generations still take it past its 256 MiB. That breaks "no records that a thief can sign stop a machine".

Right: its memory does not grow in step with them.
"""

import os
import re
import struct
from pathlib import Path

import cbor2

from ..keys import Key, id_of, plant, records_of
from ..mesh import Mesh, syncs_until
from ..outcome import FAULT, verdict
from ..wire import dial

GENERATIONS, ANALYSTS, MOST_KIB = 600 if FAULT else 1, 40, 16_000


def memory_kib(node):
    return int(re.search(r"RssAnon:\s*(\d+)", Path(f"/proc/{node.process.pid}/status").read_text())[1])


with Mesh() as mesh:
    mesh.usual()
    (tom,), archive = mesh.enrol("analyst", ["tom"], "--admin"), mesh.archives[0]
    thiefs = mesh.enrol("analyst", [f"x{number}" for number in range(ANALYSTS)], by=tom)
    key, records = Key(tom), records_of(thiefs[0])
    deed = next(deed for deed in (cbor2.loads(it[2:-64])[2] for it in records) if deed[0] == 4)
    heads, generations = key.heads(records), []
    for _ in range(GENERATIONS):
        heads = key.record(records, heads, deed)
        generations += heads
    plant(tom, records)
    digest = lambda node: node.status()["roster"]["digest"]
    syncs_until(tom, lambda: digest(archive) == digest(tom), "the generations do not spread")

    before, line, recipients = memory_kib(archive), dial(tom, archive), [id_of(it) for it in thiefs]
    for generation in generations:
        start = b"\1\1" + key.id + struct.pack("<H", 1) + heads[0] + generation + b"\0"
        line.say("Notes", [1, [[key.sign("note", start + it + os.urandom(1168)) for it in recipients]]])
    line.say("Ping", 1)
    line.until("Pong")
    grown = memory_kib(archive) - before
    verdict(grown < MOST_KIB, f"{GENERATIONS * ANALYSTS} envelopes take {grown} KiB of an archive's memory")
