"""One history: a few features chosen by the seed, their steps in random order, and a reckoning after each round."""

import random
import tempfile
import traceback
from contextlib import closing
from pathlib import Path
from typing import NamedTuple

from . import ways
from .features import ALL, ALWAYS, HARSH, OPTIONAL, WRITERS
from .mesh import Mesh
from .reads import Reads
from .settle import compare_all_ways, settle
from .story import Failure, NotNow, Story

ROUNDS = 3
STEPS_IN_A_ROUND = 14
SETTLE = "settle"


class Plan(NamedTuple):
    seed: int
    features: list
    # Each step's number and name. Its own choices follow from the seed and its number, so others can be left out.
    steps: list


class Outcome(NamedTuple):
    plan: Plan
    story: Story
    # The kind of failure, if any.
    failure: str = None


def draw(seed, features=None):
    dice = random.Random(seed)
    drawn = dice.sample(sorted(WRITERS), dice.randint(1, 2)) + dice.sample(sorted(OPTIONAL), dice.randint(2, 5))
    features = features or drawn
    weights = {}
    for feature in [*ALWAYS, *features]:
        weights.update({f"{feature}.{name}": weight for name, weight in ALL[feature].steps().items()})
    steps = []
    for _ in range(ROUNDS):
        steps += [*dice.choices(list(weights), weights.values(), k=STEPS_IN_A_ROUND), SETTLE]
    return Plan(seed, features, list(enumerate(steps)))


def draw_harsh(seed):
    dice = random.Random(f"{seed} harsh")
    return draw(seed, draw(seed).features + dice.sample(sorted(HARSH), dice.randint(1, 2)))


def play(plan, options):
    story = Story()
    with tempfile.TemporaryDirectory(prefix="together-", dir=options.scratch) as root:
        try:
            with closing(Mesh(options, Path(root), story)) as mesh:
                _play_or_explain(mesh, plan)
        except Failure as failure:
            story.tell(f"FAILED: {failure}", depth=0)
            return Outcome(plan, story, failure.kind)
        except Exception as error:
            story.tell(f"FAILED: {traceback.format_exc()}", depth=0)
            return Outcome(plan, story, type(error).__name__)
        finally:
            ways.s3_client.cache_clear()
    return Outcome(plan, story)


def _play_or_explain(mesh, plan):
    try:
        _play_on(mesh, plan)
    except Failure as failure:
        if failure.kind == "stands still":
            _tell_statuses(mesh)
        raise


def _play_on(mesh, plan):
    reads = Reads(mesh)
    features = {name: ALL[name](mesh, reads) for name in [*ALWAYS, *plan.features]}
    for name, feature in features.items():
        feature.before_enrolling(random.Random(f"{plan.seed} before {name}"))
    mesh.enrol()
    for name, feature in features.items():
        feature.after_enrolling(random.Random(f"{plan.seed} after {name}"))
    for number, step in plan.steps:
        dice = random.Random(f"{plan.seed} {number}")
        mesh.tell(f"{number}. {step}", depth=0)
        if step == SETTLE:
            settle(mesh)
            compare_all_ways(mesh, reads, dice)
        else:
            _take_step(mesh, features, step, dice)
        for machine in mesh.machines:
            machine.check_alive()
    if plan.steps and plan.steps[-1][1] == SETTLE:
        ways.copy_to_an_analyst(mesh, random.Random(f"{plan.seed} copy"))


def _take_step(mesh, features, step, dice):
    feature, name = step.split(".")
    try:
        getattr(features[feature], name)(dice)
    except NotNow:
        mesh.tell("not now", depth=2)


def _tell_statuses(mesh):
    for machine in mesh.machines:
        reply = machine.ask("status", "--timeout", "5s", quietly=True)
        mesh.tell(f"{machine.name}: {reply.out.decode().strip() or reply.error}")
