"""A small mesh whose machines can each be kept from some archives."""

import _node
from _node import *

Node.limit_s = 120


class Link:
    """A SOCKS5 proxy on loopback for one machine's dials. It can be kept from some archives."""

    def __init__(s):
        s.blocked, s.open, s.lock = set(), set(), threading.Lock()
        s.listener = socket.create_server(("127.0.0.1", 0), backlog=256)
        s.url = f"socks5://127.0.0.1:{s.listener.getsockname()[1]}"
        threading.Thread(target=s._accept, daemon=True).start()

    def block(s, archives):
        with s.lock:
            s.blocked = {it.port for it in archives}
            for number, *ends in s.open:
                for it in ends if number in s.blocked else ():
                    with suppress(OSError):
                        it.shutdown(socket.SHUT_RDWR)

    def _accept(s):
        while True:
            threading.Thread(target=s._serve, args=(s.listener.accept()[0],), daemon=True).start()

    def _serve(s, near):
        entry = None
        with near, suppress(OSError, IndexError):
            take = lambda count: near.recv(count, socket.MSG_WAITALL)
            take(take(2)[1])
            near.sendall(b"\5\0")
            take(4 if take(4)[3] == 1 else take(1)[0])
            number = int.from_bytes(take(2), "big")
            if number in s.blocked:
                return
            with socket.create_connection(("127.0.0.1", number)) as far:
                with s.lock:
                    if number in s.blocked:
                        return
                    s.open.add(entry := (number, near, far))
                for it in near, far:
                    it.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                near.sendall(b"\5\0\0\1" + bytes(6))
                back = threading.Thread(target=s._pump, args=(far, near), daemon=True)
                back.start()
                s._pump(near, far)
                back.join()
        with s.lock:
            s.open.discard(entry)

    @staticmethod
    def _pump(source, sink):
        with suppress(OSError):
            while data := source.recv(1 << 16):
                sink.sendall(data)
        for it in source, sink:
            with suppress(OSError):
                it.shutdown(socket.SHUT_RDWR)


def behind_a_link(node):
    """From its next start, this machine dials through a link of its own."""
    node.link = getattr(node, "link", None) or Link()
    node.configure(f'proxy = "{node.link.url}"')
    return node


def enrol(by, role, names, *flags, proxied=False, request=()):
    """An archive whose name begins with `home` only dials."""
    uplink = ["--uplink", "1000mbit"] if role == "archive" else []
    nodes = [Node(name, *uplink, ask=request, listens=not name.startswith("home")) for name in names]
    is_up = any(it.address and it.p for it in NODES)
    admit(by, role, nodes, "--sync-timeout", "3s" if is_up else "0s", *flags)
    return list(map(behind_a_link, nodes)) if proxied else nodes


def found(proxied=False):
    ada = found_by(Node("ada"))
    return behind_a_link(ada) if proxied else ada


def mesh(archives=3, gateways=("gauge",), proxied=False):
    """The admin and the gateways, which are stopped, and the archives, which run."""
    ada = found(proxied)
    group = enrol(ada, "archive", [f"a{n + 1}" for n in range(archives)], proxied=proxied)
    gates = enrol(ada, "gateway", gateways, proxied=proxied)
    for it in group:
        it.start()
    settle(ada, group)
    return ada, gates, group


def settle(ada, group):
    _node.settle(ada, group, lambda status: status["reads"]["certain"])


def split(*sides):
    """Each machine reaches only the archives of its own side. With one side, the network is whole."""
    for side in sides:
        for node in side:
            node.link.block([it for it in NODES if it.address and it not in side])
