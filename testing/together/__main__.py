"""Plays seeded histories on real nodes, and compares every answer with a model. Exits 1 if any fails."""

import argparse
import os
import signal
import sys
import tempfile
from collections import defaultdict
from concurrent.futures import ProcessPoolExecutor, as_completed
from contextlib import contextmanager
from pathlib import Path

from . import coverage
from .history import draw, draw_harsh, play

# In a run of this many histories, everything that a feature says it draws must come up.
ENOUGH_TO_DRAW_ALL = 500


def parse_options(arguments=None):
    parser = argparse.ArgumentParser(prog="python3 -m testing.together", description=__doc__)
    option = parser.add_argument
    option("--program", type=_absolute, default="target/release/blindmesh")
    option(
        "--old-program",
        type=_absolute,
        help="the first release, from scripts/build-first-release.sh; without it nothing is upgraded",
    )
    option(
        "--python-package",
        type=_absolute,
        default=Path(__file__).parents[2] / "python",
        help="the folder that has blindmesh/",
    )
    option("--seed", type=int, default=0, help="the first seed")
    option("--histories", type=int, default=1)
    option("--jobs", type=int, default=len(os.sched_getaffinity(0)), help="how many to play at once")
    option("--harsh", action="store_true", help="add hindered refills, slow and far lines, and files that lose rows")
    option("--features", type=_words, help="these, and not those that the seed draws: put,wipe")
    option("--steps", type=_words, help="only the steps with these numbers: 3,7,14")
    option("--reduce", action="store_true", help="leave out of a failing history every step that it can do without")
    option("--stories", type=Path, metavar="FOLDER", help="write the stories of failures here, and do not print them")
    option("--tell", action="store_true", help="print the story even if it passes")
    option("--scratch", help="where the nodes' folders go; /dev/shm is quickest")
    return parser.parse_args(arguments)


def run(options):
    """Gives the seeds that failed, by kind of failure."""
    seeds, failed, used = range(options.seed, options.seed + options.histories), defaultdict(list), set()
    with _python_reads_with(options), ProcessPoolExecutor(min(options.jobs, options.histories)) as pool:
        try:
            for job in as_completed([pool.submit(_play_seed, seed, options) for seed in seeds]):
                outcome = job.result()
                used |= outcome.story.used
                _report(outcome, options)
                if outcome.failure:
                    failed[outcome.failure].append(outcome.plan.seed)
        finally:
            pool.shutdown(cancel_futures=True)
    if options.histories >= ENOUGH_TO_DRAW_ALL and not options.features:
        failed.update({f"never drawn: {use}": [] for use in sorted(coverage.drawn(options.harsh) - used)})
    return failed


def _play_seed(seed, options):
    plan = draw_harsh(seed) if options.harsh and not options.features else draw(seed, options.features)
    if options.steps:
        plan = plan._replace(steps=[step for step in plan.steps if str(step[0]) in options.steps])
    outcome = play(plan, options)
    return _reduce(outcome, options) if outcome.failure and options.reduce else outcome


def _reduce(outcome, options):
    """Leaves out runs of steps, and then single ones, for as long as it fails in the same way."""
    for length in (8, 4, 2, 1):
        numbers = [number for number, _ in outcome.plan.steps]
        for start in reversed(range(0, len(numbers), length)):
            *steps, last = outcome.plan.steps
            kept = [step for step in steps if step[0] not in numbers[start : start + length]]
            if kept != steps:
                shorter = play(outcome.plan._replace(steps=[*kept, last]), options)
                outcome = shorter if shorter.failure == outcome.failure else outcome
    return outcome


def _report(outcome, options):
    plan = outcome.plan
    print(f"seed {plan.seed} ({', '.join(plan.features)}): {outcome.failure or 'passed'}", flush=True)
    if not outcome.failure and not options.tell:
        return
    steps = ",".join(str(number) for number, _ in plan.steps)
    again = f"To play it again: --seed {plan.seed} --features {','.join(plan.features)}"
    story = "\n".join([*outcome.story.lines, again + (f" --steps {steps}" if options.reduce or options.steps else "")])
    if options.stories:
        options.stories.mkdir(parents=True, exist_ok=True)
        (options.stories / f"{plan.seed}.txt").write_text(story + "\n")
    else:
        print(story, flush=True)


@contextmanager
def _python_reads_with(options):
    """The Python package looks for a program called `blindmesh` on the PATH."""
    with tempfile.TemporaryDirectory(prefix="together-", dir=options.scratch) as folder:
        Path(folder, "blindmesh").symlink_to(options.program)
        os.environ["PATH"] = f"{folder}:{os.environ['PATH']}"
        sys.path.insert(0, str(options.python_package))
        yield


def _absolute(path):
    return Path(path).resolve()


def _words(text):
    return text.split(",")


def main():
    options = parse_options()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    failed = run(options)
    print(f"{sum(map(len, failed.values()))} of {options.histories} histories failed")
    for kind, seeds in sorted(failed.items()):
        print(f"  {kind}: {' '.join(map(str, sorted(seeds)))}")
    return bool(failed)


if __name__ == "__main__":
    sys.exit(main())
