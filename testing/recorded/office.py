"""What an admin does to gateways from afar: a rollout that they come back from, an order, and a diagnosis."""

import random
import time
from typing import TYPE_CHECKING, Any

from blake3 import blake3

from ..fleet.samples import STAMP
from .fleet import Machine, spawn

if TYPE_CHECKING:
    from .record import Run

# The release crashes on the first of these gateways. A trial takes an hour, so the second is still on it at the end.
TRIALS = "trial-crash", "trial-sound"
# Nothing matches this, so the order changes nothing else.
_KEY, _VALUE = "priority-low", "*.none"
_PATIENCE_S = 30


def prepare(run: "Run") -> None:
    """Gives an order to the gateway that will be stolen, and signs a release."""
    ada, root = run.m["ada"], run.fleet.root
    for name in ("stolen", *TRIALS):
        run.m[name].call("sync", "--timeout", "60s", must=True)
    ada.must("set", "stolen", f"{_KEY}={_VALUE}")
    key = ada.must("release", "key", root / "release.key", "--mesh", ada.must("charter")[0]["mesh"])[0]["release_key"]
    ada.must("charter", "--release-key", key, "--phrase-file", root / "phrase")
    stamp = next(STAMP.finditer(run.fleet.program.read_bytes()))
    later = stamp[0].replace(stamp[1], b"%010d" % (serial := int(stamp[1]) + 1), 1).decode()
    script = f'#!/bin/sh\n# {later}case "$*" in *{TRIALS[0]}*) exit 1;; esac\nexec {run.fleet.program} "$@"\n'
    (root / "script").write_text(script)
    ada.must("release", "sign", root / "script", "--key", root / "release.key", "-o", root / "release")
    ada.call("sync", "--timeout", "60s", must=True)
    # A program on trial saves this by itself, so it is like a write that has had no answer.
    proof = f"release {serial} {blake3(script.encode()).hexdigest()}\n"
    facts = {"name": f"{TRIALS[1]}/blindmesh-release.txt", "key": f"text {proof}", "size": len(proof), "id": None}
    run.record.add("write", who=TRIALS[1], way="trial", code=None, **facts)


def roll_out(run: "Run", dice: random.Random) -> None:
    """Both gateways go on saving, and lose power or their link a few times. A trial allows ten such starts."""
    ada, t0 = run.m["ada"], run.record.now()
    with run.fault(ada, "busy"):
        run.admin("ada", "roll out", "upgrade", *TRIALS, run.fleet.root / "release", "--first", "2")
        while not run.do.sync(ada) and not run.over.is_set():
            time.sleep(1)
    kinds = [kind for kind in ("kill", "power", "cut") if kind in run.on]
    for _ in range(6):
        if kinds and not run.over.wait(dice.uniform(0, run.options.seconds / 5)):
            run.strike(run.m[dice.choice(TRIALS)], dice.choice(kinds), dice.choice([0, 1, 3]), dice)
    run.over.wait()
    for name in TRIALS:  # The restarts around a trial cut commands off, and the recorder cannot tell when they come.
        run.record.add("fault", who=name, kind="trial", t0=t0)


def ask_from_the_office(run: "Run", dice: random.Random) -> None:
    if "office" not in run.on:
        return
    ada = run.m["ada"]
    _await_states(run, dict(zip(TRIALS, ["went_back", "on_trial"], strict=True)))
    with run.fault(run.m[TRIALS[1]], "trial"):
        run.admin("ben", "stop", "upgrade", "--stop")
        _await_states(run, dict.fromkeys(TRIALS, "went_back"))
        time.sleep(1)
    # The stolen gateway's station is left out, since its name has meant two machines.
    for m in dice.sample([it for it in run.members if it.role == "gateway" and it.station != "stolen"], 3):
        asking = spawn(run.guarded, _diagnose, run, m)
        while asking.is_alive():  # It answers when it next calls.
            run.do.sync(m)
            asking.join(1)
    if "heir" in run.m:
        line = next(it for it in ada.call("members", "--json").lines() if it["name"] == "heir")
        run.record.add("heir", who="heir", ordered=_VALUE, has=line.get("settings", {}).get(_KEY, {}).get("value"))


def _diagnose(run: "Run", m: Machine) -> None:
    answer = run.m["ada"].call("diagnose", "--json", m.station)
    told: dict[str, Any] = next((it["status"] for it in answer.lines()), {})
    start_id = next((it.get("start_id") for it in m.call("status", "--json").lines()), None)
    facts = {"told": [told.get("name"), told.get("start_id")], "true": [m.name, start_id]}
    ahead_s = m.shim.clock_offset_s - run.m["ada"].shim.clock_offset_s
    run.record.add("diagnosis", who="ada", ahead_s=ahead_s, **facts, **answer.facts)


def _await_states(run: "Run", wanted: dict[str, str]) -> None:
    t0 = run.record.now()
    seen: dict[str, Any] = {}
    while {name: seen.get(name, [None])[0] for name in wanted} != wanted and run.record.now() < t0 + _PATIENCE_S:
        for name in wanted:
            run.do.sync(run.m[name])
        report = run.m["ada"].call("upgrade", "--status", "--json").lines()
        seen = {it["station"]: [it["state"], it["why"]] for line in report for it in line["gateways"]}
        time.sleep(0.5)
    run.record.add("trials", who="ada", t0=t0, wanted=wanted, seen={name: seen.get(name) for name in wanted})
