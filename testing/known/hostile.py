"""A seized archive that says what it likes, and a stolen gateway that publishes what it likes."""

import socket
import time


from .keys import Key, id_of, varint
from .links import endpoint, in_background
from .wire import Line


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

    def on_Beat(self, line, number, *_):
        self.on_Ping(line, number)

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
