"""A seized archive that says what it likes, and a stolen gateway that publishes what it likes."""

import os
import socket
import struct
import time

import cbor2
from blake3 import blake3
from blindmesh_reader.conventions import chacha20, keyed
from cryptography.hazmat.primitives import hpke
from cryptography.hazmat.primitives.asymmetric import mlkem
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PublicKey

from .keys import Key, affinity, id_of, varint
from .links import endpoint, in_background
from .wire import URGENT, Line, dial


class Seized:
    """Whoever has an archive's key and address. As it stands it is harmless: it is alive, has nothing, and says so.

    `on_Name(line, *fields)` hears each message. `true_list` is what the honest archives hold, by producer.
    """

    def __init__(self, node):
        node.stop()
        self.key, self.lines, self.true_list, self.followers, self.askers = Key(node), {}, {}, set(), {}
        self.archives = [id_of(other) for other in node.mesh.nodes if other.address and other is not node]
        self.listener = socket.create_server(endpoint(node.address))
        in_background(self.accept)

    def accept(self):
        while True:
            in_background(self.serve, self.listener.accept()[0])

    def end(self):
        self.listener.shutdown(socket.SHUT_RDWR)
        self.listener.close()
        for line in list(self.lines.values()):
            line.close()

    def serve(self, sock):
        line = Line(sock, self.key, False).greet()
        self.lines[line.peer], line.received = line, 0
        try:
            if line.peer in self.archives:
                line.say("Follow")
            while True:
                name, fields = line.hear()
                getattr(self, "on_" + name, lambda *_: None)(line, *fields)
        finally:
            line.close()
            self.followers.discard(line)

    def to_archives(self):
        return [line for line in list(self.lines.values()) if line.is_open and line.peer in self.archives]

    def claims(self):
        return {}

    def unreachable(self):
        return [id for id in self.archives if id not in [line.peer for line in self.to_archives()]]

    def announce(self, lines=None):
        for line in list(lines or self.followers):
            try:
                line.say("Have", [list(entry) for entry in self.claims().items()], True)
            except OSError:
                pass

    def on_Records(self, line, _records, heads, *_):
        if heads:
            line.heads = heads
            line.say("Records", [], heads)

    def on_Follow(self, line, *_):
        self.followers.add(line)
        self.announce([line])
        line.say("Unreachable", self.unreachable())

    def on_Have(self, line, changes, _fresh, of, *_):
        if of is None:
            self.true_list.update({producer: runs for producer, runs in changes if runs})

    def on_Ping(self, line, number, *_):
        line.say("Unreachable", self.unreachable())
        line.say("Pong", number)

    def on_Challenge(self, line, nonce, with_list, *_):
        if not with_list:
            line.say(
                "Answer",
                [
                    nonce,
                    self.key.id,
                    line.heads,
                    self.key.signature("answer", nonce + bytes(32) + b"".join(line.heads)),
                ],
            )

    def on_Query(self, line, number, query, *_):
        runs = lambda: [5, [[[producer, self.claims().get(producer, [])] for producer in query[1][0]], True]]
        line.say("Reply", number, runs() if query[0] == 5 else [0, []])

    def on_PassOn(self, line, number, *_):
        line.say("Reply", number, [6, []])

    def on_Want(self, line, want, *_):
        line.say("Served", want[0])

    def on_Attest(self, line, batch, *_):
        line.say("Lack", batch[3])

    def on_Knock(self, line, *_):
        line.say("Progress", line.received)

    def on_Visit(self, line, nonce, *_):
        """Has no room, so that publishers go elsewhere."""
        self.welcome(line, nonce, False)

    def welcome(self, line, nonce, has_room):
        line.say("Welcome", [0, bytes(32), len(self.archives) + 1], has_room)
        if nonce:
            self.askers[nonce] = (line, [], len(self.to_archives()))
            for other in self.to_archives():
                other.say("Challenge", nonce, False)

    def on_Answer(self, _line, answer, *_):
        nonce, signer, heads, signature = answer[:4]
        asker, answers, expected = self.askers[nonce]
        answers.append([int.from_bytes(signer[:4], "big"), signature, heads])
        if len(answers) == expected and asker.is_open:
            asker.say("Answers", answers, True)


def label(name, flags=0, fields=b"", time_ms=None):
    time_ms = int(time.time() * 1000) if time_ms is None else time_ms
    return varint(flags) + time_ms.to_bytes(6, "little") + fields + name.encode()


class Thief:
    """Signs batches with a stolen gateway's key, as FORMAT.md has them, and uploads them to an archive."""

    def __init__(self, gateway, archive):
        gateway.stop()
        self.key, self.line, self.sealing_keys = Key(gateway), dial(gateway, archive), {}
        roster = (gateway.dir / "identity" / "roster").read_bytes()
        while roster:
            length = int.from_bytes(roster[:4], "little")
            body, roster = roster[4 : 4 + length - 64], roster[4 + length :]
            kind, *fields = cbor2.loads(body[2:])[2]
            if kind in (0, 4):
                self.sealing_keys[kind] = (self.key.digest("record", body), fields[0])
        self.position, self.prev = int.from_bytes(os.urandom(6), "big"), None
        self.start_capsule()

    def start_capsule(self, is_garbage=False, dots=b""):
        seed, (generation, readers_key), heads = os.urandom(32), self.sealing_keys[4], self.line.heads
        header = (
            bytes([3 if dots else 1, 1])
            + self.key.id
            + struct.pack("<H", len(heads))
            + b"".join(heads)
            + dots
            + b"\0"
            + generation
            + keyed(seed, b"commit")
        )
        suite = hpke.Suite(hpke.KEM.MLKEM768_X25519, hpke.KDF.HKDF_SHA256, hpke.AEAD.CHACHA20_POLY1305)
        public = lambda key: hpke.MLKEM768X25519PublicKey(
            mlkem.MLKEM768PublicKey.from_public_bytes(key[:1184]), X25519PublicKey.from_public_bytes(key[1184:])
        )
        seal = lambda key: (
            os.urandom(1168) if is_garbage else suite.encrypt(seed, public(key), info=self.key.digest("seal", header))
        )
        seals = [seal(self.sealing_keys[0][1]), seal(readers_key)]
        header += b"".join(blake3(it).digest() for it in seals)
        self.capsule, self.capsule_id = header + b"".join(seals), self.key.digest("capsule", header)
        self.links = [keyed(seed, b"chain" + self.capsule_id)]
        self.next_link = 0

    def item(self, link, plain_label, payload=b"", body=None):
        """With a `body`, that ciphertext is listed as it is."""
        while len(self.links) <= link:
            self.links.append(keyed(self.links[-1], b"next"))
        key = os.urandom(32)
        bound = keyed(key, b"object" + self.key.mesh + self.key.id)
        if body is None:
            sealed = chacha20(keyed(bound, b"body\1\3"), payload)
            body = b"\1\3" + keyed(keyed(bound, b"tag\1\3"), sealed) + sealed
        id = blake3(body).digest()
        sealed = chacha20(keyed(bound, b"label stream" + id), plain_label)
        sealed += keyed(keyed(bound, b"label check" + id), sealed)[:4]
        record = bytes(a ^ b for a, b in zip(key, keyed(self.links[link], b"wrap" + id)))
        return id + record + varint(len(body)) + varint(len(sealed)) + sealed, body

    def publish(self, *objects, era=(1, 0), wait=True):
        """Each object is the arguments of `item`, but for the link. Returns the batch's id once it has its receipts."""
        items, bodies = zip(*(self.item(self.next_link + index, *it) for index, it in enumerate(objects)))
        batch = (
            b"\3\1"
            + varint(bool(self.prev))
            + self.key.id
            + struct.pack("<QH", self.position, len(items))
            + self.capsule_id
            + struct.pack("<H", self.next_link)
        )
        batch += (self.prev or b"") + varint(era[0]) + struct.pack("<I", era[1]) + b"".join(items)
        self.line.say("Offer", URGENT, [0, [self.position, sum(map(len, bodies))]], 0)
        self.line.data(URGENT, b"".join(bodies))
        self.line.say("Capsule", [self.capsule, []])
        self.line.frame(0x20 + URGENT, self.key.sign("batch", batch))
        self.position, self.next_link, self.prev = (
            self.position + len(items),
            self.next_link + len(items),
            self.key.digest("batch", batch),
        )
        if wait and self.line.until("Receipts", "Lack", "Decline")[0] != "Receipts":
            raise ValueError("the archive did not take it")
        return self.prev


def first_choice(gateway, archives):
    return min(archives, key=lambda archive: affinity(id_of(gateway), id_of(archive)))
