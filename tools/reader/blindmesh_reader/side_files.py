"""A log or journal of an earlier version of a database, which must not be written beside the present one."""

from collections.abc import Mapping, Sequence
from typing import Any

_ENDINGS = ("-wal", "-journal", ".wal")
_LEAST_PAGE = 512
_ONE_COPY_NS = 600 * 10**9


def is_stale(name: str, side: Any, named: Mapping[str, Sequence[Any]]) -> bool:
    """`named` has each name's objects, the latest first."""
    owners = [name.removesuffix(ending) for ending in _ENDINGS if name.endswith(ending)]
    versions = [found for owner in owners for found in named.get(owner, ()) if not found.hidden]
    if not versions or not side.size() or not versions[0].size() or versions[0].size() % _LEAST_PAGE:
        return False
    if versions[0].lateness() < side.lateness():
        return False
    own, saved = versions[0].label, side.label.time_ns
    if own.time_ns + _ONE_COPY_NS < saved or saved < _written(own) < own.time_ns:
        return True
    if _written(own) == own.time_ns and len(versions) > 1:
        return True
    apart = [abs(found.label.time_ns - saved) for found in versions[:2]]
    return _written(own) > _written(side.label) and apart[0] > min([_ONE_COPY_NS, *apart[1:]])


def _written(label: Any) -> int:
    return label.time_ns if label.written_ns is None else label.written_ns
