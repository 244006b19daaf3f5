"""Plays the scripts in bugs/ side by side. Each is expected to show its bug. Those in settled/ must find all well."""

import argparse
import os
import resource
import subprocess
import sys
import tempfile
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from .listing import REPOSITORY, SCRIPTS, SETTLED, mismatches, unused

HUNG_AFTER_S = 1200
# No script can then take another's port, or leave a process or a mount behind.
NAMESPACES = ["unshare", "--net", "--mount", "--pid", "--fork", "--kill-child", "--mount-proc"]
# libfaketime names files in /dev/shm by process ids, which now repeat.
PREPARE = ["sh", "-c", 'ip link set lo up && mount -t tmpfs shm /dev/shm && exec "$@"', "sh"]
FIXED = "fixed: make it an ordinary test and delete its line"


def parse_options():
    parser = argparse.ArgumentParser(prog="python3 -m testing.known", description=__doc__)
    program = Path(os.environ.get("BLINDMESH_PROGRAMS", "target/debug"), "blindmesh")
    parser.add_argument("ids", nargs="*", help="play only the scripts whose names begin so, such as W or T13")
    parser.add_argument("--program", type=Path, default=program)
    parser.add_argument("--jobs", type=int, default=max(2, len(os.sched_getaffinity(0)) // 2))
    parser.add_argument("--control", action="store_true", help="leave the faults out, and expect all to be well")
    parser.add_argument("--check", action="store_true", help="play nothing, and only compare the README's list")
    parser.add_argument("--verbose", action="store_true", help="show all that each script prints")
    return parser.parse_args()


def plays_of(script, options):
    module = f"{script.parent.name}.{script.stem}"
    if options.control:
        return [[module, "--control"]] if "FAULT" in script.read_text() else []
    return [[module]]


def environment(program, temporary):
    paths = {"PATH": f"{program.parent}:{os.environ['PATH']}:/usr/sbin:/sbin", "TMPDIR": temporary}
    packages = f"{REPOSITORY}/python:{REPOSITORY}/tools/reader"
    return os.environ | paths | {"BLINDMESH": str(program), "PYTHONPATH": packages, "PYTHONUNBUFFERED": "1"}


def play(words, program):
    """All that a script prints, and then its last line of standard output."""
    command = [*NAMESPACES, *PREPARE, sys.executable, "-m", f"testing.known.{words[0]}", *words[1:]]
    with tempfile.TemporaryDirectory() as temporary:
        how = {"cwd": REPOSITORY, "env": environment(program, temporary), "stdin": subprocess.DEVNULL}
        try:
            run = subprocess.run(command, capture_output=True, timeout=HUNG_AFTER_S, **how)
        except subprocess.TimeoutExpired as hung:
            return (hung.stdout or b"").decode(errors="replace"), "it has hung"
    output = run.stdout.decode(errors="replace")
    return output + run.stderr.decode(errors="replace"), output.strip().rpartition("\n")[2]


def judge(last_line, should_be_well):
    word, _, why = last_line.partition(": ")
    if word == "SKIPPED":
        return "skipped", why
    if should_be_well:
        return ("passed", "all is well") if word in ("RIGHT", "MISSED") else ("failed", last_line)
    if word == "MISSED":
        return "skipped", f"a race, which did not show this time: {why}"
    if word == "BUG":
        return "passed", "fails as expected"
    return "failed", FIXED if word == "RIGHT" else f"cannot set up: {why}"


def try_one(words, options):
    began = time.monotonic()
    output, last_line = play(words, options.program.resolve())
    result, why = judge(last_line, options.control or words[0].startswith("settled."))
    detail = output if options.verbose or result == "failed" else ""
    print(f"{result:7} {time.monotonic() - began:4.0f} s  {' '.join(words)}: {why}\n{detail}", end="", flush=True)
    return result


def try_all(plays, options):
    if subprocess.run([*NAMESPACES, "true"], capture_output=True).returncode:
        print("The scripts need root, to make namespaces and mount disks.")
        return ["failed" if os.environ.get("CI") == "true" else "skipped"] * len(plays)
    most_files = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
    with ThreadPoolExecutor(options.jobs) as pool:
        return list(pool.map(lambda words: try_one(words, options), plays))


def main():
    options, results = parse_options(), Counter()
    for mismatch in mismatches():
        print(f"failed: {mismatch}")
        results["failed"] += 1
    for name in unused():
        print(f"No script uses {name} any more: delete it.")
    if not options.check:
        chosen = [script for script in SCRIPTS + SETTLED if script.name.startswith(tuple(options.ids or [""]))]
        results.update(try_all([words for script in chosen for words in plays_of(script, options)], options))
    print(f"{results['passed']} passed, {results['failed']} failed, {results['skipped']} skipped")
    return results["failed"] > 0


sys.exit(main())
