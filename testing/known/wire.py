"""One connection, spoken by hand. TLS is written out here because Python's has no raw public keys."""

import hashlib
import hmac
import os
import socket
import struct
import threading

import cbor2
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey, X25519PublicKey
from cryptography.hazmat.primitives.ciphers.aead import AESGCM


NAMES = dict(
    Hello=0,
    Records=1,
    KnownRecords=2,
    Offer=3,
    Abort=4,
    Capsule=5,
    Resume=6,
    Attest=7,
    Receipts=8,
    Lack=9,
    Decline=10,
    Visit=11,
    Welcome=12,
    Progress=13,
    Ping=14,
    Beat=340,
    Pong=15,
    Challenge=16,
    Probe=17,
    Answer=18,
    Unreachable=19,
    Sightings=20,
    Follow=21,
    Have=22,
    Stranded=23,
    Want=24,
    Served=25,
    Query=26,
    Reply=27,
    Notes=28,
    Knock=31,
    Queue=32,
    Forward=33,
    Propose=34,
    Pull=35,
    Removal=36,
    PassOn=40,
    Reports=50,
    Answers=60,
    Room=70,
    Frontier=80,
    Time=81,
    Shown=82,
    Withdraw=92,
    Padding=100,
    Speed=102,
    Refer=103,
)

NUMBERS = {number: name for name, number in NAMES.items()}

URGENT, LARGE, BULK = 0, 1, 2

SPKI = bytes.fromhex("302a300506032b6570032100")


def _vec(width, data):
    return len(data).to_bytes(width, "big") + data


def _ext(number, data):
    return number.to_bytes(2, "big") + _vec(2, data)


def _expand(secret, label, context=b"", length=32):
    return hmac.digest(
        secret, length.to_bytes(2, "big") + _vec(1, b"tls13 " + label) + _vec(1, context) + b"\1", "sha256"
    )[:length]


def _share(hello, is_clients):
    at = 35 + hello[34]
    if is_clients:
        at += 2 + int.from_bytes(hello[at : at + 2], "big")
        at += 1 + hello[at] + 2
    else:
        at += 5
    while True:
        number, length = struct.unpack_from(">HH", hello, at)
        if number == 51:
            return hello[at + 4 : at + 4 + length][-32:]
        at += 4 + length


class Line:
    """One connection. `peer` is the id at its other end."""

    def __init__(self, sock, key, is_dialler):
        sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.sock, self.key, self.file, self.lock = sock, key, sock.makefile("rb"), threading.RLock()
        self.inbox, self.transcript, self.reading, self.writing, self.heads, self.is_open = (
            bytearray(),
            b"",
            None,
            None,
            [],
            True,
        )
        self._shake_hands(is_dialler)

    def _record(self):
        head = self.file.read(5)
        body = self.file.read(int.from_bytes(head[3:], "big"))
        if len(head) < 5 or len(body) < int.from_bytes(head[3:], "big"):
            raise EOFError
        if head[0] == 20:
            return b""
        kind = head[0]
        if kind == 23:
            body = self._crypt(self.reading, "decrypt", body, head).rstrip(b"\0")
            body, kind = body[:-1], body[-1]
        if kind == 21:
            raise EOFError
        return body

    def _crypt(self, state, how, data, head):
        state[2] += 1
        return getattr(state[0], how)((state[1] ^ (state[2] - 1)).to_bytes(12, "big"), data, head)

    def _take(self, count):
        while len(self.inbox) < count:
            self.inbox += self._record()
        taken = bytes(self.inbox[:count])
        del self.inbox[:count]
        return taken

    def _write(self, kind, data):
        with self.lock:
            if not self.writing:
                return self.sock.sendall(bytes([kind, 3, 3]) + _vec(2, data))
            out = []
            for at in range(0, len(data), 16384):
                part = data[at : at + 16384] + bytes([kind])
                head = b"\x17\3\3" + (len(part) + 16).to_bytes(2, "big")
                out += [head, self._crypt(self.writing, "encrypt", part, head)]
            self.sock.sendall(b"".join(out))

    def _put(self, kind, body):
        self.transcript += bytes([kind]) + _vec(3, body)
        self._write(22, bytes([kind]) + _vec(3, body))

    def _get(self):
        head = self._take(4)
        body = self._take(int.from_bytes(head[1:], "big"))
        self.transcript += head + body
        return head[0], body

    def _shake_hands(self, is_dialler):
        ours, so_far = X25519PrivateKey.generate(), lambda: hashlib.sha256(self.transcript).digest()
        share, schemes = b"\0\x1d" + _vec(2, ours.public_key().public_bytes_raw()), _ext(13, b"\0\2\x08\x07")
        if is_dialler:
            extensions = (
                _ext(43, b"\2\3\4")
                + _ext(10, b"\0\2\0\x1d")
                + schemes
                + _ext(51, _vec(2, share))
                + _ext(19, b"\1\2")
                + _ext(20, b"\1\2")
            )
            self._put(1, b"\3\3" + os.urandom(32) + b"\0\0\2\x13\1\1\0" + _vec(2, extensions))
        hello = self._get()[1]
        if not is_dialler:
            self._put(
                2,
                b"\3\3"
                + os.urandom(32)
                + hello[34 : 35 + hello[34]]
                + b"\x13\1\0"
                + _vec(2, _ext(43, b"\3\4") + _ext(51, share)),
            )
        derived = lambda secret: _expand(secret, b"derived", hashlib.sha256().digest())
        shared = ours.exchange(X25519PublicKey.from_public_bytes(_share(hello, not is_dialler)))
        early = hmac.digest(derived(hmac.digest(bytes(32), bytes(32), "sha256")), shared, "sha256")
        state = lambda secret: [
            AESGCM(_expand(secret, b"key", length=16)),
            int.from_bytes(_expand(secret, b"iv", length=12), "big"),
            0,
        ]
        sides = (b"c", b"s") if is_dialler else (b"s", b"c")
        mine, theirs = (_expand(early, side + b" hs traffic", so_far()) for side in sides)
        self.writing, self.reading = state(mine), state(theirs)

        def prove():
            self._put(11, b"\0" + _vec(3, _vec(3, SPKI + self.key.id) + b"\0\0"))
            whose = b"client" if is_dialler else b"server"
            self._put(
                15,
                b"\x08\x07"
                + _vec(2, self.key.secret.sign(b" " * 64 + b"TLS 1.3, " + whose + b" CertificateVerify\0" + so_far())),
            )
            self._put(20, hmac.digest(_expand(mine, b"finished"), so_far(), "sha256"))

        def listen():
            while (message := self._get())[0] != 20:
                if message[0] == 11:
                    self.peer = message[1][-34:-2]

        if is_dialler:
            listen()
        else:
            self._put(8, _vec(2, _ext(19, b"\2") + _ext(20, b"\2")))
            self._put(13, b"\0" + _vec(2, schemes))
            prove()
        master, context = hmac.digest(derived(early), bytes(32), "sha256"), so_far()
        if is_dialler:
            prove()
        else:
            listen()
        self.writing, self.reading = (state(_expand(master, side + b" ap traffic", context)) for side in sides)

    def frame(self, kind, payload):
        self._write(23, _vec(3, bytes([kind]) + payload))

    def say(self, name, *fields):
        self.frame(0, cbor2.dumps([NAMES[name], list(fields)]))

    def data(self, lane, data):
        for at in range(0, len(data), 65536):
            self.frame(0x10 + lane, data[at : at + 65536])

    def hear(self):
        """A message's name and fields, with None for those left off. `Data` and `Batch` have a lane and bytes."""
        frame = self._take(int.from_bytes(self._take(3), "big"))
        if frame[0]:
            return "Data" if frame[0] < 0x20 else "Batch", [frame[0] & 15, frame[1:]]
        number, fields = cbor2.loads(frame[1:])
        return NUMBERS.get(number, str(number)), list(fields) + [None] * 7

    def until(self, *names):
        while (heard := self.hear())[0] not in names:
            pass
        return heard

    def greet(self):
        """Claims whatever roster the other end has."""
        self.heads = self.until("Hello")[1][2]
        self.say("Hello", 1, self.key.mesh, self.heads, 5)
        return self

    def close(self):
        self.is_open = False
        try:
            self.sock.shutdown(socket.SHUT_RDWR)
        except OSError:
            pass
