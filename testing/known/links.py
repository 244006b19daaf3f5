"""SOCKS5 proxies on loopback, through which one machine's link is slowed, cut, or kept from some archives."""

import queue
import socket
import threading
import time
from contextlib import suppress


def in_background(work, *arguments):
    """Runs until a connection that it uses has ended."""

    def run():
        with suppress(OSError, EOFError):
            work(*arguments)

    threading.Thread(target=run, daemon=True).start()


def endpoint(address):
    host, _, port = address.rpartition(":")
    return host, int(port)


class Link:
    """Takes `delay_s` each way. All its connections share `rate` bytes a second upwards, and `down` downwards."""

    def __init__(self, delay_s=0, down=None):
        self.up, self.delay_s, self.rate, self.down, self.received = True, delay_s, None, down, 0
        self._open, self._lock, self._free_at = [], threading.Lock(), {True: 0, False: 0}
        self._listener = socket.create_server(("127.0.0.1", 0), backlog=512)
        self.url = f"socks5://127.0.0.1:{self._listener.getsockname()[1]}"
        in_background(self._accept)

    def guard(self, *nodes):
        """From their next start, these nodes dial through this link."""
        for node in nodes:
            (node.dir / "config.toml").write_text(f'proxy = "{self.url}"\n')
        return self

    def cut(self):
        self.up = False
        self._close_unreachable()

    def reaches(self, _port):
        return self.up

    def pump(self, source, sink, is_upwards):
        waiting = queue.SimpleQueue()
        in_background(_deliver, waiting, source, sink)
        try:
            while data := source.recv(4096 if self._rate_of(is_upwards) else 1 << 16):
                self._take_time(len(data), is_upwards)
                self.received += 0 if is_upwards else len(data)
                waiting.put((time.monotonic() + self.delay_s, data))
        finally:
            waiting.put(None)

    def _rate_of(self, is_upwards):
        return self.rate if is_upwards else self.down

    def _take_time(self, size, is_upwards):
        if rate := self._rate_of(is_upwards):
            with self._lock:
                done = self._free_at[is_upwards] = max(self._free_at[is_upwards], time.monotonic()) + size / rate
            time.sleep(max(0, done - time.monotonic()))

    def _close_unreachable(self):
        with self._lock:
            for port, *ends in self._open:
                if not self.reaches(port):
                    hang_up(*ends)
            self._open = [entry for entry in self._open if self.reaches(entry[0])]

    def _accept(self):
        while True:
            in_background(self._serve, self._listener.accept()[0])

    def _serve(self, near):
        port = _read_request(near)
        if not self.reaches(port):
            return near.close()
        time.sleep(2 * self.delay_s)
        far = socket.create_connection(("127.0.0.1", port))
        for end in near, far:
            end.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        with self._lock:
            self._open.append((port, near, far))
        # The link may have been cut during the dial.
        self._close_unreachable()
        near.sendall(b"\5\0\0\1" + bytes(6))
        in_background(self.pump, far, near, False)
        self.pump(near, far, True)


class Firewall(Link):
    """A link that reaches only some archives."""

    def __init__(self, archives=()):
        super().__init__()
        self.allow(archives)

    def allow(self, archives):
        self._ports = {endpoint(archive.address)[1] for archive in archives}
        self._close_unreachable()

    def reaches(self, port):
        return self.up and port in self._ports


def hang_up(*ends):
    for end in ends:
        with suppress(OSError):
            end.shutdown(socket.SHUT_RDWR)


def _deliver(waiting, source, sink):
    try:
        for due, data in iter(waiting.get, None):
            time.sleep(max(0, due - time.monotonic()))
            sink.sendall(data)
    finally:
        hang_up(source, sink)


def _read_request(near):
    """The port that a client asks for."""

    def take(count):
        if len(data := near.recv(count, socket.MSG_WAITALL)) < count:
            raise EOFError
        return data

    take(take(2)[1])
    near.sendall(b"\5\0")
    take(4 if take(4)[3] == 1 else take(1)[0])
    return int.from_bytes(take(2), "big")
