"""Wrong clocks and failing reads under a running program, by shim.c."""

import mmap
import struct
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from .disks import sh

_FIELDS = ["clock_offset_s", "is_glitching", "bad_inode", "bad_offset", "failed_reads"]  # As in shim.c.
_STATE = struct.Struct(f"{len(_FIELDS)}q")


def build(library: Path) -> Path:
    sh("cc", "-shared", "-fPIC", "-O2", Path(__file__).with_name("shim.c"), "-o", library, "-ldl")
    return library


class Shim:
    """That of one machine, whose programs must be given `env`."""

    def __init__(self, library: Path, state: Path) -> None:
        self._state, self._usual = state, bytes(_STATE.size)
        self.env = {"LD_PRELOAD": str(library), "SHIM_STATE": str(state)}
        state.write_bytes(self._usual)

    def set_clock(self, offset_s: int) -> None:
        """For good, and before any program runs."""
        self._usual = _STATE.pack(offset_s, 0, 0, 0, 0)
        self._state.write_bytes(self._usual)

    @property
    def clock_offset_s(self) -> int:
        return int(_STATE.unpack(self._usual)[0])

    @contextmanager
    def set(self, facts: dict[str, object], **values: int) -> Iterator[None]:
        """Sets these fields for a while, and notes in `facts` how many reads failed."""
        usual = dict(zip(_FIELDS, _STATE.unpack(self._usual), strict=True))
        with open(self._state, "r+b") as file, mmap.mmap(file.fileno(), 0) as state:
            state[:] = _STATE.pack(*(usual | values).values())
            try:
                yield
            finally:
                facts["failed_reads"] = _STATE.unpack(state)[-1]
                state[:] = self._usual
