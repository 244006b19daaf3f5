#!/usr/bin/env python3
"""Runs each fault test many times, side by side, and counts its failures.

    scripts/repeat-fault-tests.py pack DIR                 builds the tests, and copies them to DIR
    python3 DIR/repeat-fault-tests.py run DIR --times 100  needs no cargo, source or network

To share the work, copy DIR to several machines and give each `--share 1/4`, `--share 2/4` and so on. They need
root, and the Debian tools of scripts/install-test-tools.sh. A test that would be skipped counts as failed.
`run` makes three links at the paths where the source and its build were, if nothing is there.
The output of each failure is kept. The exit code is 1 if there was any.
"""

import argparse
import filecmp
import json
import os
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor, as_completed
from dataclasses import dataclass
from pathlib import Path

# The test programs that put real processes through faults. The simulator's tests are the same at every run.
PROGRAMS = "answers attack cold_store copies faults mesh planted reading revocation watch".split()
# The folders of the source that they read.
FIXTURES = ["crates/cli/tests", "testing/vectors/frozen"]
# Says where the tests expect those, and the `blindmesh` program. The paths are compiled into them.
EXPECTED_PATHS = "expected-paths.json"
# A dozen of these at once use up the machine itself: each takes 4 GiB of disk, or 300 MB of the kernel's memory for TCP.
HUNGRY = re.compile("an_object_of_two_gibibytes|thousands_who_upload_at_once")


@dataclass(frozen=True, order=True)
class Test:
    program: Path
    name: str

    def __str__(self):
        return f"{self.program.name}::{self.name}"


def pack(args):
    source = Path(__file__).resolve().parent.parent
    build = ["cargo", "test", "--locked", "--no-run", "--message-format=json-render-diagnostics", "-p", "blindmesh"]
    build += [f"--test={program}" for program in args.programs]
    output = subprocess.run(build, cwd=source, check=True, stdout=subprocess.PIPE).stdout
    for folder in ["tests", "source"]:
        shutil.rmtree(args.dir / folder, ignore_errors=True)
        (args.dir / folder).mkdir(parents=True)
    expected = {f"source/{fixture}": str(source / fixture) for fixture in FIXTURES}
    for packed, original in expected.items():
        shutil.copytree(original, args.dir / packed)
    for built in map(json.loads, output.splitlines()):
        if not built.get("executable"):
            continue
        is_test = built["target"]["kind"] == ["test"]
        copy = args.dir / ("tests" if is_test else "") / built["target"]["name"]
        subprocess.run(["strip", "--strip-debug", "-o", copy, built["executable"]], check=True)
        if copy.parent == args.dir and copy.name == "blindmesh":
            planted = Path(f"{built['executable']}-planted")
            subprocess.run([source / "scripts/build-planted.py", planted.parent], check=True)
            shutil.copy(planted, args.dir)
            expected.update({copy.name: built["executable"], planted.name: str(planted)})
    (args.dir / EXPECTED_PATHS).write_text(json.dumps(expected))
    shutil.copy(__file__, args.dir)
    print(f"Packed {len(list_tests(args.dir, ''))} tests in {args.dir}")


def run(args):
    provide_files(args.dir)
    args.failures.mkdir(parents=True, exist_ok=True)
    part, parts = args.share
    runs = [(test, number) for test in list_tests(args.dir, args.only) for number in range(args.times)]
    runs = in_order(runs[part - 1 :: parts])
    if not runs:
        sys.exit("There is no test to run.")
    wanted, done, failed, seconds = Counter(test for test, _ in runs), Counter(), Counter(), Counter()
    pool = ThreadPoolExecutor(args.jobs)
    try:
        started = {pool.submit(run_once, test, number, args): test for test, number in runs}
        for future in as_completed(started):
            test, (has_passed, took_s) = started[future], future.result()
            done[test] += 1
            failed[test] += not has_passed
            seconds[test] += took_s
            if done[test] == wanted[test]:
                print(f"{failed[test]:3} of {done[test]} failed {seconds[test] / done[test]:6.1f} s  {test}", flush=True)
    finally:
        pool.shutdown(cancel_futures=True)
    print(f"{done.total() - failed.total()} passed, {failed.total()} failed")
    return 1 if failed.total() else 0


def in_order(runs):
    """One test's runs stay together, since its races show when it competes with itself. Hungry ones are spread out."""
    hungry = sorted((run for run in runs if HUNGRY.search(run[0].name)), key=lambda run: run[1])
    others = [run for run in runs if not HUNGRY.search(run[0].name)]
    placed = [(at / len(group), run) for group in (hungry, others) for at, run in enumerate(group)]
    return [run for _, run in sorted(placed)]


def provide_files(folder):
    """Links what was packed to where the tests expect it, and makes sure that they will run no other build."""
    paths = {packed: Path(path) for packed, path in json.loads((folder / EXPECTED_PATHS).read_text()).items()}
    for packed, expected in paths.items():
        if expected.is_symlink() or not expected.exists():
            expected.parent.mkdir(parents=True, exist_ok=True)
            expected.unlink(missing_ok=True)
            expected.symlink_to(folder / packed)
    packed, expected = folder / "blindmesh", paths["blindmesh"]
    if expected.is_symlink():
        return
    with tempfile.NamedTemporaryFile() as stripped:
        subprocess.run(["strip", "--strip-debug", "-o", stripped.name, expected], check=True)
        if not filecmp.cmp(stripped.name, packed, shallow=False):
            sys.exit(f"The tests would run {expected}, which is not the build that was packed. Pack again.")


def list_tests(folder, pattern):
    tests = []
    for program in sorted((folder / "tests").iterdir()):
        ignored = names_in(program, "--ignored")
        tests += [Test(program, name) for name in names_in(program) if name not in ignored]
    return [test for test in tests if re.search(pattern, str(test))]


def names_in(program, *flags):
    listing = subprocess.run([program, "--list", *flags], check=True, capture_output=True, text=True).stdout
    return re.findall(r"^(.+): test$", listing, re.MULTILINE)


def run_once(test, number, args):
    """Returns whether it passed, and how long it took."""
    command, env = [test.program, "--exact", test.name], {**os.environ, "CI": "true"}
    started = time.monotonic()
    with tempfile.TemporaryFile("w+", errors="replace") as log:
        process = subprocess.Popen(command, env=env, stdout=log, stderr=log, start_new_session=True)
        try:
            process.wait(args.timeout)
        except subprocess.TimeoutExpired:
            os.killpg(process.pid, signal.SIGKILL)
            process.wait()
            print(f"\nKilled after {args.timeout} s.", file=log)
        log.seek(0)
        output = log.read()
    has_passed = process.returncode == 0 and " 1 passed;" in output
    if not has_passed:
        (args.failures / f"{test}-{number}.log".replace("::", "-")).write_text(output)
    return has_passed, time.monotonic() - started


def share(text):
    part, parts = map(int, text.split("/"))
    if not 1 <= part <= parts:
        raise ValueError(text)
    return part, parts


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    steps = parser.add_subparsers(required=True)
    packing, running = steps.add_parser("pack"), steps.add_parser("run")
    for step, action in [(packing, pack), (running, run)]:
        step.add_argument("dir", type=lambda text: Path(text).resolve())
        step.set_defaults(action=action)
    packing.add_argument("programs", nargs="*", default=PROGRAMS, help=f"default: {' '.join(PROGRAMS)}")
    running.add_argument("--times", type=int, default=100, help="runs of each test, over all shares (default: 100)")
    running.add_argument("--jobs", type=int, default=os.cpu_count(), help="runs at once (default: one a core)")
    running.add_argument("--only", default="", metavar="REGEX", help="only tests whose PROGRAM::NAME matches")
    running.add_argument("--share", type=share, default=(1, 1), metavar="I/N", help="this machine's part")
    running.add_argument("--timeout", type=int, default=900, metavar="SECONDS", help="for one run (default: 900)")
    running.add_argument("--failures", type=Path, default=Path("failures"), metavar="DIR", help="for their output")
    args = parser.parse_args()
    sys.exit(args.action(args))


if __name__ == "__main__":
    main()
