"""Plays one run, or takes a kept record, and prints the verdict and what was tried."""

import json
import signal
import sys
from collections import Counter
from math import inf

from .history import History
from .judge import closed_to, judge, lost_to_rot, replaced_files, short_files, short_listings, stale_reads
from .options import parse_options
from .play import play
from .record import load


def was_struck(history, saved):
    """Whether a fault began on its producer, or on an archive that signed for it, before it was replicated."""
    carriers = {saved.machine}.union(*(event["holders"] for event in saved.receipts))
    faults = (fault for name in carriers for fault in history.faults(name, saved.ended, saved.replicated_at))
    return any(fault["began"] > saved.ended for fault in faults)


def tally(entries):
    """What was tried. A check that had nothing to look at shows here as a zero."""
    history = History(entries)
    thieves = [name for name in history.removed if name.startswith("analyst-")]
    stolen = [ids for disk in history.final_disks for ids in disk.get("stolen", {}).values()]
    large = [saved for saved in history.objects.values() if "/large-" in saved.name]
    outdated = stale_reads, short_listings, short_files, replaced_files
    return {
        "commands": Counter(entry["kind"] for entry in entries if "error" in entry),
        "faults": Counter(fault["what"] for fault in history.all("fault")),
        "objects saved": len(history.objects),
        "reported replicated": sum(saved.replicated_at < inf for saved in history.objects.values()),
        "large objects over slow links": len(large),
        "of them, struck on their way": sum(was_struck(history, saved) for saved in large),
        "lost unreplicated with their producer": len(history.objects.keys() - history.survivors),
        "of them, to rot": len(list(lost_to_rot(history))),
        "puts that a full disk refused": len(history.all("status", was_refused=True)),
        "reads that gave bytes": len(history.all("get", code=0)),
        "reads by name, by exit code": Counter(get["code"] for get in history.all("get", by="name")),
        "listings, by exit code": Counter(ls["code"] for ls in history.all("ls")),
        "reads of watched files, by exit code": Counter(get["code"] for get in history.all("get watched")),
        "ranges that gave bytes": sum(get["size"] > 0 for get in history.all("get range", code=0)),
        "answers that were out of date": sum(len(list(f(history))) for f in outdated),
        "writes by loggers": len(history.all("rows")),
        "objects in backlogs": sum("/backlog-" in saved.name for saved in history.objects.values()),
        "disks read": len(history.all("disk")),
        "must be closed to a thief": len({id for thief in thieves for id in closed_to(history, thief)}),
        "earlier ones that a thief opened": len(set().union(*stolen)),
    }


def main():
    options = parse_options()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    entries = load(options.rejudge) if options.rejudge else play(options)
    verdict = judge(entries)
    for name, breaches in verdict.items():
        print(f"BROKEN {len(breaches)} times:" if breaches else "kept:", name.replace("_", " "))
        for breach in breaches[:3]:
            print(f"    {breach:.900}")
    print(json.dumps(tally(entries)))
    return any(verdict.values())


if __name__ == "__main__":
    sys.exit(main())
