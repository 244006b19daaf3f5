"""Metered links, from the `blindmesh-shaper` program."""

import subprocess
import threading


class Shaper:
    """A SOCKS5 proxy for each of `links`, which are (round trip in seconds, bits a second or 0, any more words).

    With `packets`, each is a network namespace instead, and whole IP packets are counted. The links start down.
    """

    def __init__(self, program, links, packets=False, flags=()):
        arguments = [",".join([f"{round(rtt_s * 1e6)}us", *map(str, rest)]) for rtt_s, *rest in links]
        arguments += ["--packets"] if packets else []
        self._lock = threading.Lock()
        self._process = subprocess.Popen(
            [program, *flags, *arguments], text=True, bufsize=1, stdin=subprocess.PIPE, stdout=subprocess.PIPE
        )
        ways_in = self._answer()
        if packets:
            self.namespaces = [tuple(way_in.split(",")) for way_in in ways_in]
        else:
            self.proxies = [f"socks5://{address}" for address in ways_in]

    def up(self, *numbers):
        return self._tell("up", *numbers)

    def down(self, *numbers):
        self._tell("down", *numbers)

    def carried(self):
        """The bytes that each link has carried so far, both ways."""
        return self._tell("count")

    def close(self):
        with self._lock:
            self._process.communicate()

    def _tell(self, *words):
        with self._lock:
            print(*words, file=self._process.stdin)
            return [int(count) for count in self._answer()]

    def _answer(self):
        words = self._process.stdout.readline().split()
        if not words:
            raise RuntimeError("the shaper has stopped")
        return words
