"""Prints the model's random histories, one JSON object a line, with its verdict on each view.

Usage: export_histories.py HISTORIES
"""
import json
import sys
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parents[4] / "experiments" / "model"))
import roster_model as model


def serials(records):
    return sorted(record.serial for record in records)


def heads(view):
    return serials(view.difference(*(record.past for record in view)))


def export(history):
    everything = model.NOTHING.union(*history.views.values())
    records = sorted(everything, key=lambda record: record.serial)
    views = {everything, *history.views.values(), *history.published}
    return {
        "records": [
            {"serial": r.serial, "kind": r.kind, "author": r.author, "parents": heads(r.past), "names": sorted(r.names)}
            for r in records
        ],
        "views": [
            {
                "records": serials(view),
                "members": sorted(model.members(view) - {model.ROOT}),
                "void": sorted(model.out(view) - model.barred(view)),
                "usable": serials(model.covers_every_removal(view)),
            }
            for view in sorted(views, key=serials)
        ],
    }


for seed in range(int(sys.argv[1])):
    print(json.dumps(export(model.History(seed))))
    model.forget()
