"""Running the `blindmesh` program, and turning how it ended into exceptions and warnings."""

import importlib.metadata
import json
import os
import shutil
import subprocess
import warnings

EXIT_NOT_WHOLE = 3


class Error(Exception):
    """The program failed, and says why.

    This is no OSError, because libraries take one of those to mean "no such file", and go on without it.
    """


class NotWhole(Error):
    """The node knows that the answer would lack something, or reaches no archive. `stale=True` takes what is at hand."""


class Doubt(UserWarning):
    """The answer was given, but may lack something: archives are dark, for example."""


class Program:
    """The program, as one machine of a mesh."""

    def __init__(self, folder=None):
        self._command = [_locate(), *([] if folder is None else ["--dir", os.path.abspath(folder)])]

    def output(self, *arguments):
        ended = subprocess.run([*self._command, *arguments], stdin=subprocess.DEVNULL, capture_output=True)
        said = ended.stderr.decode(errors="replace").strip()
        if ended.returncode != 0:
            raise (NotWhole if ended.returncode == EXIT_NOT_WHOLE else Error)(said)
        if said:
            warnings.warn(said, Doubt)
        return ended.stdout

    def lines(self, *arguments):
        return [json.loads(line) for line in self.output("--json", *arguments).splitlines()]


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
    return found
