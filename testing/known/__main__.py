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

from .ledger import mismatches
from .listing import REPOSITORY, SCRIPTS, SETTLED, unused
from .results import UNREADY, ending, judge
from .script import Script

HUNG_AFTER_S = 1200
# A race that hangs is skipped, or set up again, so it gets just this much more than three times its usual time.
RACES_SLACK_S = 180
# No script can then take another's port, or leave a process or a mount behind.
NAMESPACES = ["unshare", "--net", "--mount", "--pid", "--fork", "--kill-child", "--mount-proc"]
# libfaketime names files in /dev/shm by process ids, which now repeat.
PREPARE = ["sh", "-c", 'ip link set lo up && mount -t tmpfs shm /dev/shm && exec "$@"', "sh"]


def parse_options():
    parser = argparse.ArgumentParser(prog="python3 -m testing.known", description=__doc__)
    program = Path(os.environ.get("BLINDMESH_PROGRAMS", "target/debug"), "blindmesh")
    parser.add_argument("ids", nargs="*", help="play only these bugs or families, such as gate8 or K")
    parser.add_argument("--program", type=Path, default=program)
    parser.add_argument("--jobs", type=int, default=max(4, len(os.sched_getaffinity(0)) // 2))
    parser.add_argument("--variants", action="store_true", help="play every variant of each script")
    parser.add_argument("--heavy", action="store_true", help="also play those that need much time or much of a machine")
    parser.add_argument("--control", action="store_true", help="leave the faults out, and expect all to be well")
    parser.add_argument("--check", action="store_true", help="play nothing, and only check the ledger of bugs")
    parser.add_argument("--verbose", action="store_true", help="show all that each script prints")
    return parser.parse_args()


def plays_of(script, options):
    if options.ids and not any(map(script.is_named, options.ids)):
        return []
    if script.is_heavy and not options.heavy and script.id not in options.ids:
        print(f"left out, without --heavy: {script.module}")
        return []
    if options.control:
        return [["--control"]] if script.has_control else []
    return script.variants if options.variants else [script.form]


def environment(program, temporary):
    folders = program.parent, Path(sys.executable).parent, os.environ["PATH"], "/usr/sbin", "/sbin"
    packages = "", "python", "tools/reader", "testing/known/props"
    return os.environ | {
        "AWS_EC2_METADATA_DISABLED": "true",
        "BLINDMESH": str(program),
        "IN_NS": "1",
        "PATH": ":".join(map(str, [*folders, REPOSITORY / ".venv/servers/bin"])),
        "PYTHONPATH": ":".join(str(REPOSITORY / package) for package in packages),
        "PYTHONUNBUFFERED": "1",
        "TMPDIR": temporary,
    }


def play(script, words, program):
    """How a script ends, its last line of standard output, and all that it prints."""
    command = [*NAMESPACES, *PREPARE, sys.executable, "-m", f"testing.known.{script.module}", *words]
    is_hurried = script.is_race and words == script.form
    limit_s = 3 * script.seconds + RACES_SLACK_S if is_hurried else HUNG_AFTER_S
    # The processes of a script that has hung may still be writing there while they are killed.
    with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as temporary:
        how = {"cwd": REPOSITORY, "env": environment(program, temporary), "stdin": subprocess.DEVNULL}
        try:
            run = subprocess.run(command, capture_output=True, timeout=limit_s, **how)
        except subprocess.TimeoutExpired as hung:
            return "SETUP", "it has hung", (hung.stdout or b"").decode(errors="replace")
    output, errors = run.stdout.decode(errors="replace"), run.stderr.decode(errors="replace")
    end = ending(run.returncode, last_line(output), errors)
    return end, last_line(errors if end == "SETUP" and "Traceback" in errors else output), output + errors


def last_line(text):
    return text.strip().rpartition("\n")[2]


def try_one(script, words, options, is_last_try=False):
    began = time.monotonic()
    end, why, output = play(script, words, options.program.resolve())
    result, why = judge(end, why[:300], options.control or script.is_settled, script.is_race, is_last_try)
    detail = output if options.verbose or result in ("failed", UNREADY) else ""
    name = " ".join([script.module, *words])
    print(f"{result:7} {time.monotonic() - began:4.0f} s  {name}: {why}\n{detail}", end="", flush=True)
    return result


def try_twice(script, words, options):
    result = try_one(script, words, options)
    return try_one(script, words, options) if result == UNREADY else result


def try_all(plays, options):
    if subprocess.run([*NAMESPACES, "true"], capture_output=True).returncode:
        print("The scripts need root, to make namespaces and mount disks.")
        return ["failed" if os.environ.get("CI") == "true" else "skipped"] * len(plays)
    most_files = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
    with ThreadPoolExecutor(options.jobs) as pool:
        results = list(pool.map(lambda it: try_twice(*it, options), plays))
        # The last try comes when the other scripts no longer load the machine.
        unready = [it for it, result in zip(plays, results, strict=True) if result == UNREADY]
        results += pool.map(lambda it: try_one(*it, options, is_last_try=True), unready)
    return [result for result in results if result != UNREADY]


def main():
    options, results = parse_options(), Counter()
    for mismatch in mismatches(REPOSITORY):
        print(f"failed: {mismatch}")
        results["failed"] += 1
    for name in unused():
        print(f"No script uses {name} any more: delete it.")
    if not options.check:
        longest_first = sorted(map(Script.read, SCRIPTS + SETTLED), key=lambda script: -script.seconds)
        results.update(try_all([(it, words) for it in longest_first for words in plays_of(it, options)], options))
    print(f"{results['passed']} passed, {results['failed']} failed, {results['skipped']} skipped")
    return results["failed"] > 0


sys.exit(main())
