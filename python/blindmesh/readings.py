"""The readings of a mesh's loggers, as one table."""

import datetime
import os
import subprocess
import warnings
from collections.abc import Sequence
from typing import Any

from .program import Doubt, Error, NotWhole, Program

NOT_WHOLE = 3

When = str | datetime.date | None


def rows(
    pattern: str,
    *,
    since: When = None,
    until: When = None,
    columns: Sequence[str] = (),
    last: int | None = None,
    gaps: bool = False,
    zone: str | None = None,
    dates: str | None = None,
    time: str | None = None,
    encoding: str | None = None,
    unended: bool = False,
    stale: bool = False,
    dir: str | os.PathLike[str] | None = None,
) -> Any:
    """What `blindmesh rows` gives, as a `pyarrow.Table`. Each argument is the flag of the same name.

    It raises `NotWhole` where the command exits with 3, and gives the command's warnings as one `Doubt`.
    """
    try:
        import pyarrow.ipc  # type: ignore[import-untyped, unused-ignore]
    except ImportError as error:
        raise ImportError("blindmesh.rows() needs pyarrow: run `pip install pyarrow`") from error

    values = {"since": since, "until": until, "last": last, "zone": zone, "dates": dates, "encoding": encoding}
    values["time"] = time
    flags = [f"--{name}={value}" for name, value in values.items() if value is not None]
    flags += ["--columns=" + name.replace(",", "\\,") for name in ([columns] if isinstance(columns, str) else columns)]
    flags += [f"--{name}" for name, is_set in {"gaps": gaps, "unended": unended, "stale": stale}.items() if is_set]
    command = [*Program(dir).command, "rows", "--format=arrow", *flags, "--", pattern]
    run = subprocess.run(command, stdin=subprocess.DEVNULL, capture_output=True, check=False)
    said = run.stderr.decode(errors="replace").strip()
    if run.returncode != 0:
        raise (NotWhole if run.returncode == NOT_WHOLE else Error)(said)
    if said:
        warnings.warn_explicit(said, Doubt, "blindmesh", 0, registry={})
    return pyarrow.ipc.open_stream(run.stdout).read_all()
