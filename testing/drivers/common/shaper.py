"""Metered links, from the `blindmesh-shaper` program."""

import subprocess
import threading


class Shaper:
    """A SOCKS5 proxy for each of `links`, which are (round trip in seconds, bits a second or 0).

    The links start down.
    """

    def __init__(self, program, links):
        arguments = [f"{round(rtt_s * 1e6)}us,{bits_per_s}" for rtt_s, bits_per_s in links]
        self._lock = threading.Lock()
        self._process = subprocess.Popen(
            [program, *arguments], text=True, bufsize=1, stdin=subprocess.PIPE, stdout=subprocess.PIPE
        )
        self.proxies = [f"socks5://{address}" for address in self._answer()]

    def up(self):
        self._tell("up")

    def down(self):
        self._tell("down")

    def carried(self):
        """The TCP payload that each link has carried so far, both ways."""
        return self._tell("count")

    def close(self):
        with self._lock:
            self._process.communicate()

    def _tell(self, word):
        with self._lock:
            print(word, file=self._process.stdin)
            return [int(count) for count in self._answer()]

    def _answer(self):
        words = self._process.stdout.readline().split()
        if not words:
            raise RuntimeError("the shaper has stopped")
        return words
