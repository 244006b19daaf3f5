"""The last step, on any one machine."""

import json
import math
import sys

from common import table

from . import promises
from .figures import figures
from .plan import Plan
from .records import Records

EXAMPLES = 5


def judge(arguments):
    """Prints the figures and verdicts from all hosts' records. Exits 1 on a broken promise or a gap."""
    plan, records = Plan.load(arguments.plan), Records.load(arguments.records)
    evidence = promises.Evidence(plan, records, arguments.lost)
    verdicts, broken = promises.check(evidence)
    problems = {name: found for name, found in dict(broken, records=list(evidence.gaps())).items() if found}
    report = dict(
        workload=plan.workload,
        fleet={f"{role}s": len(plan.of(role)) for role in ("gateway", "archive", "analyst")},
        hosts=len({member.host for member in plan.members}),
        lost_nodes=len(evidence.lost),
        archive_restarts=len(records.every("kept")),
        exited=[f"{record['node']} with {record['code']}" for record in records.every("exited")],
        **figures(evidence, arguments.path_rtt),
        promises=verdicts,
        problems={name: dict(count=len(found), first=found[:EXAMPLES]) for name, found in problems.items()},
        not_applied=plan.not_applied,
    )
    print(json.dumps(presentable(report), indent=2))
    if arguments.csv:
        table.append(arguments.csv, dict(build=arguments.build, **flat(presentable(report))))
    sys.exit(1 if problems else 0)


def flat(report):
    """The report's figures and verdicts as one row."""
    row = {}
    for name, value in report.items():
        if name == "problems":
            row[name] = " ".join(value)
        elif isinstance(value, dict):
            row |= {f"{name}.{part}": figure for part, figure in value.items()}
        elif not isinstance(value, list):
            row[name] = value
    return row


def presentable(value):
    """JSON has neither infinity nor NaN."""
    if isinstance(value, dict):
        return {name: presentable(item) for name, item in value.items()}
    if isinstance(value, float):
        return None if math.isnan(value) else "never" if math.isinf(value) else round(value, 3)
    return value
