"""The part of the judge for what the program understands of files: loggers' rows, and pictures."""

from collections import Counter

from .content import ROW, body, dated_rows, is_sequential
from .evidence import Event, Evidence

_STATION = "logger3/"


def formats(evidence: Evidence) -> None:
    writes = [it for it in evidence.of["write"] if it["name"].startswith(_STATION) and it["key"].startswith("dated")]
    for table in evidence.of["table"]:
        _table(evidence, table, writes)
    for listing in evidence.of["list"]:
        if listing.get("occasion") == "last" and evidence.roles.get(listing["who"]) == "archive":
            _pictures(evidence, listing)


def _table(evidence: Evidence, table: Event, writes: list[Event]) -> None:
    times = [time for time, _ in table["rows"]]
    written = _rows_of([it for it in writes if it["t0"] <= table["t1"]], table["period"])
    wrong = [row for row in table["rows"] if row[0] not in written or written[row[0]] != row[1]]
    evidence.check("P170", not wrong, "a table has a row that nobody wrote in its period", table, wrong=wrong[:3])
    twice = [time for time, count in Counter(times).items() if count > 1]
    evidence.check("P170", not twice, "a table has a dated row twice", table, twice=twice[:3])
    evidence.check("P170", times == sorted(times), "a table is out of order", table)
    is_empty = table["code"] == 1 and "no name matches" in table["said"]
    if table["code"] == 0 or is_empty:
        owed = _rows_of([it for it in writes if it["announced"] < table["t0"]], table["period"])
        lacks = sorted(owed.keys() - set(times))
        what = "a table lacks an announced row, and exits 0"
        evidence.check("P171 B14", not lacks, what, table, count=len(lacks), lacks=lacks[:3])


def _rows_of(writes: list[Event], period: list[str] | None) -> dict[str, float]:
    longest = {it["key"]: it["size"] for it in sorted(writes, key=lambda it: it["size"])}
    rows = (row for key, size in longest.items() for row in dated_rows(key, size // ROW))
    return {time: value for time, value in rows if not period or period[0] <= time < period[1]}


def _pictures(evidence: Evidence, listing: Event) -> None:
    """An archive lists the size that an object has on its disk, which is what crossed the radio."""
    for _, id, stored, _ in listing["lines"]:
        write = evidence.by_id.get(id)
        if write and write["key"].startswith("jpeg") and is_sequential(body(write["key"], write["size"])):
            evidence.check("P172", stored < write["size"], "a picture is not packed", write, stored=stored)
