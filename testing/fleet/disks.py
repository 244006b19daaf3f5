"""Disks that lose power, fill, stall and rot. Mounting one needs root."""

import fcntl
import os
import random
import shutil
import struct
import subprocess
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

_SHUTDOWN, _WITHOUT_FLUSHING = 0x8004587D, 2
_SECTOR = 4096


class Disk:
    """An ext4 image, mounted on an empty folder."""

    def __init__(self, path: Path, size_bytes: int) -> None:
        self._path, self._image = path, path.with_suffix(".ext4")
        with open(self._image, "wb") as image:
            image.truncate(size_bytes)
        lazily = "-Enodiscard,lazy_itable_init=1,lazy_journal_init=1"
        journal_mib = 16 if size_bytes >= 1 << 30 else 4
        sh("mkfs.ext4", "-qF", "-b4096", "-N16384", f"-Jsize={journal_mib}", lazily, self._image)
        self._mount()

    def cut_power(self) -> None:
        """Drops whatever was not synced. Nothing may be using the disk."""
        # Unmounted, the path would be a folder of the host's own disk.
        if not self._path.is_mount():
            raise RuntimeError(f"{self._path} is not mounted")
        root = os.open(self._path, os.O_RDONLY)
        fcntl.ioctl(root, _SHUTDOWN, struct.pack("I", _WITHOUT_FLUSHING))
        os.close(root)
        self._unmount()
        self._mount()
        try:
            os.utime(self._path)
        except OSError:
            self._move_to_new_image()

    @contextmanager
    def full(self, room_bytes: int = 0) -> Iterator[None]:
        """Takes every free block but these. None is written, so that costs the host nothing."""
        filler = self._path / "filler"
        with open(filler, "wb") as file:
            for step in (64 << 20, 1 << 20, 4 << 10):
                with suppress(OSError):
                    while True:  # Until there is no room.
                        os.posix_fallocate(file.fileno(), os.fstat(file.fileno()).st_size, step)
            file.truncate(max(0, os.fstat(file.fileno()).st_size - room_bytes))
        yield
        filler.unlink()
        self.flush()

    @contextmanager
    def stalled(self) -> Iterator[None]:
        """Meanwhile every write waits."""
        sh("fsfreeze", "--freeze", self._path)
        yield
        self.thaw()

    def thaw(self) -> None:
        if self._path.is_mount():
            subprocess.run(["fsfreeze", "--unfreeze", self._path], capture_output=True)

    def flush(self) -> None:
        """A later power cut must not undo what the harness itself wrote."""
        sh("sync", "--file-system", self._path)

    def discard(self) -> None:
        subprocess.run(["umount", "--lazy", self._path], capture_output=True)
        self._image.unlink()

    def _move_to_new_image(self) -> None:
        """Any program that makes a mount namespace holds on to every file system that was mounted at the time.

        Mounting the same image then gives the halted file system again, which takes no write. A copy is a new disk.
        """
        self._unmount()
        copy = self._image.with_suffix(".copy.ext4")
        sh("cp", "--sparse=always", self._image, copy)
        copy.replace(self._image)
        self._mount()

    def _unmount(self) -> None:
        # A child that another thread is starting can hold a file open for a moment.
        deadline = time.monotonic() + 60
        while subprocess.run(["umount", self._path], capture_output=True, check=time.monotonic() > deadline).returncode:
            time.sleep(0.05)

    def _mount(self) -> None:
        # The journal commits on fsync and hardly ever by itself, so a cut loses all that it may.
        sh("mount", "-o", "loop,discard,commit=600,noinit_itable,noatime", self._image, self._path)


def can_mount(empty_folder: Path) -> bool:
    try:
        Disk(empty_folder, 64 << 20).discard()
    except (OSError, subprocess.CalledProcessError):
        return False
    return True


def mount_memory(path: Path, size_bytes: int) -> bool:
    """Gives an empty folder a file system of its own, with this much room. Says whether it could."""
    command = ["mount", "-t", "tmpfs", "-o", f"size={size_bytes}", "fleet", str(path)]
    return subprocess.run(command, capture_output=True).returncode == 0


def copy_folder(source: Path, target: Path) -> None:
    """Makes `target` a copy of `source`, with the times of its files, and whatever it held before gone."""
    empty_folder(target)
    shutil.copytree(source, target, ignore=shutil.ignore_patterns("run"), dirs_exist_ok=True)


def empty_folder(folder: Path) -> None:
    """The folder itself stays, since it may be a mount point."""
    folder.mkdir(parents=True, exist_ok=True)
    for path in folder.iterdir():
        if path.is_dir():
            shutil.rmtree(path)
        else:
            path.unlink()


def spoil(path: Path, dice: random.Random, with_zeros: bool, is_sector: bool = False) -> list[int] | None:
    """Flips a few bits, or zeroes a sector or a long stretch. Says where, unless the file is empty or has gone."""
    with suppress(OSError, ValueError, IndexError), open(path, "r+b", buffering=0) as opened:
        file = opened.fileno()
        size = os.fstat(file).st_size
        places = [dice.randrange(size) for _ in range(1 if with_zeros else 3)]
        if with_zeros and is_sector:
            at = places[0] // _SECTOR * _SECTOR
            return [at, os.pwrite(file, bytes(min(_SECTOR, size - at)), at)]
        for at in places:
            if with_zeros:
                os.pwrite(file, bytes(dice.randrange(size - at) + 1), at)
            else:
                os.pwrite(file, bytes([os.pread(file, 1, at)[0] ^ 1 << dice.randrange(8)]), at)
        return places
    return None


def sh(*command: str | Path) -> None:
    subprocess.run(command, check=True, capture_output=True)
