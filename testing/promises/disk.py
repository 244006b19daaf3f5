"""An ext4 image whose power can be cut. Mounting one needs root."""

import fcntl
import os
import struct
import subprocess
import time
from contextlib import contextmanager, suppress

_SHUTDOWN, _WITHOUT_FLUSHING = 0x8004587D, 2


class Disk:
    def __init__(self, path, size_bytes):
        self._path, self._image = path, path.with_suffix(".ext4")
        with open(self._image, "wb") as image:
            image.truncate(size_bytes)
        _run("mkfs.ext4", "-qF", "-b4096", "-Enodiscard,lazy_itable_init=1,lazy_journal_init=1", self._image)
        self._mount()

    def cut_power(self):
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
    def full(self):
        """Takes every free block. None is written, so that costs the host nothing."""
        filler = self._path / "filler"
        with open(filler, "wb") as file:
            for step in (64 << 20, 1 << 20, 4 << 10):
                with suppress(OSError):
                    while True:  # Until there is no room.
                        os.posix_fallocate(file.fileno(), os.fstat(file.fileno()).st_size, step)
        yield
        filler.unlink()
        _run("sync", "--file-system", self._path)

    def discard(self):
        subprocess.run(["umount", "--lazy", self._path], capture_output=True)
        self._image.unlink()

    def _move_to_new_image(self):
        """Any program that makes a mount namespace holds on to every file system that was mounted at the time.

        Mounting the same image then gives the halted file system again, which takes no write. A copy is a new disk.
        """
        self._unmount()
        copy = self._image.with_suffix(".copy.ext4")
        _run("cp", "--sparse=always", self._image, copy)
        copy.replace(self._image)
        self._mount()

    def _unmount(self):
        # A child that another thread is starting can hold a file open for a moment.
        deadline = time.monotonic() + 30
        while subprocess.run(["umount", self._path], capture_output=True, check=time.monotonic() > deadline).returncode:
            time.sleep(0.05)

    def _mount(self):
        # The journal commits on fsync and hardly ever by itself, so a cut loses all that it may.
        _run("mount", "-o", "loop,commit=600,noinit_itable,noatime", self._image, self._path)


def can_mount(scratch):
    scratch.mkdir()
    try:
        Disk(scratch, 16 << 20).discard()
    except (OSError, subprocess.CalledProcessError):
        return False
    return True


def _run(*command):
    subprocess.run(command, check=True, capture_output=True)
