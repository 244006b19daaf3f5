"""Asking the `blindmesh` program, and turning what it says into exceptions and warnings."""

import functools
import importlib.metadata
import json
import os
import re
import shutil
import time
import warnings

from . import relays

NO_ARCHIVE = "There is no archive in reach"

# Where packets vanish, each command waits two seconds for the archives, and one query runs dozens of commands.
# So after one has waited in vain, the others do not wait for this long.
OFFLINE_SECONDS = 30

# Python shows each warning once, and then never again. That suits the commands of one query, but the next query must
# warn afresh. A pause of this long between two commands is taken for the end of a query.
QUERY_PAUSE_SECONDS = 1


class Error(Exception):
    """The program failed, and says why.

    This is no OSError, because libraries take one of those to mean "no such file", and go on without it.
    """


class NotWhole(Error):
    """The answer may be short or an old version, or the node reaches no archive. `stale=True` takes what is at hand."""


class Doubt(UserWarning):
    """The answer was given, and has all that was confirmed, but for what an admin has written off or retracted."""


class Program:
    """The program, as one machine of a mesh."""

    def __init__(self, folder=None, stale=False):
        folder = (os.environ.get("BLINDMESH_DIR") or None) if folder is None else folder
        command = (_locate(), *([] if folder is None else ["--dir", os.path.abspath(folder)]))
        environment = dict(os.environ)
        # The program runs in another folder.
        if passphrase_file := environment.get("BLINDMESH_PASSPHRASE_FILE"):
            environment["BLINDMESH_PASSPHRASE_FILE"] = os.path.abspath(passphrase_file)
        self.command = command
        self._setting = (command, frozenset(environment.items()))
        self._stale, self._offline_until = stale, float("-inf")
        self._warned, self._idle_since = {}, time.monotonic()

    def output(self, verb, *arguments):
        return self.ask(verb, *arguments)[1]

    def lines(self, verb, *arguments):
        return self.ask(verb, *arguments)[0]

    def ask(self, verb, *arguments):
        """The command's lines of JSON, and its bytes."""
        flags = ["--stale"] if self._stale else []
        if self._stale and time.monotonic() < self._offline_until:
            flags.append("--no-wait")
        if time.monotonic() - self._idle_since > QUERY_PAUSE_SECONDS:
            self._warned.clear()
        answer = relays.ask(self._setting, [verb, *flags, *arguments])
        self._idle_since = time.monotonic()
        failure = [] if answer.ending == relays.END else [b"error: " + answer.failure]
        said = b"\n".join([b"! " + line for line in answer.warnings] + failure).decode(errors="replace").strip()
        if NO_ARCHIVE in said:
            self._offline_until = time.monotonic() + OFFLINE_SECONDS
        if failure:
            raise (NotWhole if answer.ending == relays.LACK else Error)(said)
        if said:
            warnings.warn_explicit(said, Doubt, "blindmesh", 0, registry=self._warned)
        return json.loads(b"[%s]" % b",".join(answer.lines)), b"".join(answer.data)


def escape(name: str) -> str:
    return re.sub(r"[*?\[\]{}\\]", r"\\\g<0>", name)


@functools.cache
def _locate():
    """The program that came in this wheel, whose folder may not be on the PATH; or else one that is."""
    try:
        files = importlib.metadata.files("blindmesh") or []
    except importlib.metadata.PackageNotFoundError:
        files = []
    ours = (str(file.locate()) for file in files if file.name in ("blindmesh", "blindmesh.exe"))
    found = next(filter(os.path.isfile, ours), None) or shutil.which("blindmesh")
    if found is None:
        raise Error("the blindmesh program is not on the PATH")
    return os.path.abspath(found)
