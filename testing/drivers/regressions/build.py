"""The release programs of a commit. Each is measured with its own lab, which alone can check its disks."""

import os
import shutil
import subprocess
from dataclasses import dataclass
from pathlib import Path

from common.node import CommandFailed

REPOSITORY = Path(__file__).resolve().parents[3]
BUILDS = REPOSITORY / "target" / "compare"
PROGRAMS = ["blindmesh", "blindmesh-lab"]


@dataclass(frozen=True)
class Build:
    name: str
    blindmesh: Path
    lab: Path

    @classmethod
    def of(cls, commit_or_folder):
        folder = Path(commit_or_folder).resolve()
        if not (folder / "blindmesh").is_file():
            folder = built(commit_or_folder)
        return cls(folder.name, *(folder / program for program in PROGRAMS))


def built(revision):
    commit = run(["git", "rev-parse", "--short", "--verify", f"{revision}^{{commit}}"], REPOSITORY).decode().strip()
    folder, source = BUILDS / commit, BUILDS / "source"
    if all((folder / program).exists() for program in PROGRAMS):
        return folder
    shutil.rmtree(source, ignore_errors=True)
    source.mkdir(parents=True)
    # All commits share the built dependencies. Cargo goes by files' times, so these get the present one.
    run(["tar", "--extract", "--touch"], source, input=run(["git", "archive", commit], REPOSITORY))
    environment = {**os.environ, "CARGO_TARGET_DIR": str(BUILDS / "target")}
    run(["cargo", "build", "--release", "--locked"], source, env=environment)
    folder.mkdir(exist_ok=True)
    for program in PROGRAMS:
        shutil.copy(BUILDS / "target" / "release" / program, folder)
    return folder


def run(command, folder, **options):
    done = subprocess.run(command, cwd=folder, stdout=subprocess.PIPE, **options)
    if done.returncode != 0:
        raise CommandFailed(f"`{' '.join(command)}` exited with {done.returncode}")
    return done.stdout
