#!/usr/bin/env python3
"""Builds the programs again, from a copy of the source that has the bugs of testing/planted/bugs in it.

They are put beside the real ones, as blindmesh-planted, blindmesh-sim-planted and blindmesh-histories-planted.
testing/planted/README.md says how to write a bug.
"""

import argparse
import fcntl
import os
import re
import subprocess
import sys
import tomllib
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
PROGRAMS = ["blindmesh-planted", "blindmesh-sim-planted", "blindmesh-histories-planted"]
# What `cargo test` tells a test. Some build scripts would take these for a change, and have everything built again.
TEST_VARIABLES = ("CARGO_PKG_", "CARGO_MANIFEST_", "CARGO_BIN_", "CARGO_CRATE_", "OUT_DIR")


def read_source():
    """The bytes of each file that a build needs, by its path in the repository."""
    paths = [ROOT / "Cargo.toml", ROOT / "Cargo.lock", ROOT / ".cargo/config.toml"]
    for members in tomllib.loads((ROOT / "Cargo.toml").read_text())["workspace"]["members"]:
        paths += [path for crate in ROOT.glob(members) for path in crate.rglob("*") if path.is_file()]
    return {str(path.relative_to(ROOT)): path.read_bytes() for path in paths}


def pattern(code):
    """Matches this code however it is laid out. `...` stands for any code that has no brace or semicolon."""
    special = {"...": r"[^{};]*?", ")": r",?\s*\)"}
    tokens = re.findall(r"\.\.\.|\w+|\S", code)
    return re.compile(r"\s*".join(special.get(token) or re.escape(token) for token in tokens))


def apply(edit, folder, source):
    """Makes one edit in the one place under `folder` where it fits. Gives what is wrong, if anything."""
    find = pattern(edit["find"])
    texts = {path: source[path].decode() for path in source if _is_searched(path, edit.get("in", folder))}
    places = [(path, match) for path, text in texts.items() for match in find.finditer(text)]
    if len(places) != 1:
        return f"`{edit['find']}` is in {len(places)} places, and must be in one: {[path for path, _ in places]}"
    ((path, match),) = places

    def expand(code):
        switch = f'blindmesh_seal::planted::is_on("{edit.get("bug")}")'
        return re.sub(r"\bPLANTED\b", switch, code).replace("FOUND", match[0])

    before, after = texts[path][: match.start()], texts[path][match.end() :]
    source[path] = (before + expand(edit["replace"]) + after + expand(edit.get("append", ""))).encode()


def _is_searched(path, within):
    return path == within or path.startswith(f"{within}/") and path.endswith(".rs") and "tests" not in path


def plant(source):
    problems = []
    for file in sorted((ROOT / "testing/planted/bugs").glob("*.toml")):
        bugs = tomllib.loads(file.read_text())
        for edit in bugs["edit"]:
            if problem := apply(edit, bugs.get("in"), source):
                problems.append(f"{file.relative_to(ROOT)}, {edit.get('bug', 'an edit')}: {problem}")
    if problems:
        sys.exit("\n".join(["The code has changed under these planted bugs, so they must be changed too:", *problems]))
    # Under another version, the copy can share the real build's folder and its dependencies, and overwrites nothing.
    source["Cargo.toml"] = re.sub(rb'(\nversion = "[^"]*)', rb"\1-planted", source["Cargo.toml"], count=1)
    source["Cargo.lock"] = re.sub(rb'(name = "blindmesh[^"]*"\nversion = "[^"]*)', rb"\1-planted", source["Cargo.lock"])
    # Building an example gives the dependencies the features that they have under `cargo test`.
    source["crates/pack/examples/nothing.rs"] = b"//! Nothing.\nfn main() {}\n"


def write_copy(source, copy):
    """Touches only what has changed, so that no more than that is built again."""
    for path in copy.rglob("*"):
        if path.is_file() and str(path.relative_to(copy)) not in source:
            path.unlink()
    for name, contents in source.items():
        path = copy / name
        if not path.exists() or path.read_bytes() != contents:
            path.parent.mkdir(parents=True, exist_ok=True)
            path.write_bytes(contents)


def build(source, programs):
    target, profile = programs.parent, "dev" if programs.name == "debug" else programs.name
    copy = target / "planted-source"
    command = ["cargo", "build", "--workspace", "--locked", f"--target-dir={target}", f"--profile={profile}"]
    command += ["--example=nothing", *(f"--bin={program}" for program in PROGRAMS)]
    environment = {name: value for name, value in os.environ.items() if not name.startswith(TEST_VARIABLES)}
    target.mkdir(parents=True, exist_ok=True)
    with open(target / "planted.lock", "w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        write_copy(source, copy)
        return subprocess.run(command, cwd=copy, env=environment).returncode


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    debug = Path(os.environ.get("CARGO_TARGET_DIR", ROOT / "target"), "debug")
    parser.add_argument("programs", nargs="?", type=Path, default=debug, help="where the real programs are")
    parser.add_argument("--check", action="store_true", help="only check that each bug still finds its place")
    arguments = parser.parse_args()
    source = read_source()
    plant(source)
    return 0 if arguments.check else build(source, arguments.programs.resolve())


if __name__ == "__main__":
    sys.exit(main())
