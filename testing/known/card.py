"""A card that fails as real ones do, under a real ext4 and the real page cache."""

import ctypes
import errno
import fcntl
import mmap
import os
import struct
import subprocess
import tempfile
import threading
import time
from pathlib import Path

from .outcome import setup, skip_unless

BLOCK = 4096

_libc = ctypes.CDLL(None, use_errno=True)


def _run(*command):
    run = subprocess.run(command, capture_output=True)
    setup(run.returncode == 0, f"{command[0]}: {run.stderr.decode()}")


class Card:
    """An ext4 file system at `path`, on a loop device whose reads can fail. Writes always work.

    A block in `bad` cannot be read until it is overwritten, like a drive's pending sector.
    While `is_glitching`, no read works.
    """

    def __init__(self, path, size=96 << 20):
        self.path, self.size, self.bytes = Path(path), size, mmap.mmap(-1, size)
        self.bad, self.is_glitching, self.failed_reads = set(), False, 0

    def __enter__(self):
        skip_unless(os.path.exists("/dev/fuse"), "there is no /dev/fuse")
        self._folder, self._fuse = tempfile.mkdtemp(), os.open("/dev/fuse", os.O_RDWR)
        options = f"fd={self._fuse},rootmode=40000,user_id=0,group_id=0".encode()
        setup(_libc.mount(b"card", self._folder.encode(), b"fuse", 0, options) == 0, "cannot mount FUSE")
        threading.Thread(target=self._serve, daemon=True).start()
        self._image = f"{self._folder}/card"
        self.path.mkdir(exist_ok=True)
        _run("mkfs.ext4", "-qF", "-b4096", "-m0", "-Enodiscard,lazy_itable_init=1,lazy_journal_init=1", self._image)
        self._mount()
        return self

    def __exit__(self, *_):
        self.bad, self.is_glitching = set(), False
        self._unmount()
        _libc.umount2(self._folder.encode(), 2)
        os.rmdir(self._folder)

    def block_of(self, file, offset=0):
        with open(file, "rb") as opened:
            os.fsync(opened.fileno())
            return struct.unpack("i", fcntl.ioctl(opened, 1, struct.pack("i", offset // BLOCK)))[0]  # FIBMAP

    def forget(self, folder):
        """Drops a folder's files from the page cache, as a reboot does, or time on a machine with little memory."""
        for file in filter(Path.is_file, Path(folder).rglob("*")):
            with open(file, "rb") as opened:
                os.fsync(opened.fileno())
                os.posix_fadvise(opened.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)

    def spoil_inode(self, file):
        """Nothing may be using the card."""
        self._unmount()
        _run("debugfs", "-w", "-R", f"clri /{Path(file).relative_to(self.path)}", self._image)
        self._mount()

    def _mount(self):
        _run("mount", "-o", "loop,noinit_itable,noatime", self._image, self.path)

    def _unmount(self):
        for _ in range(200):
            if not self.path.is_mount() or subprocess.run(["umount", self.path], capture_output=True).returncode == 0:
                return
            time.sleep(0.05)
        subprocess.run(["umount", "--lazy", self.path])

    def _attributes(self, node):
        mode, size = (0o40700, 0) if node == 1 else (0o100600, self.size)
        return struct.pack("<6Q10I", node, size, size // 512, 0, 0, 0, 0, 0, 0, mode, 1, 0, 0, 0, BLOCK, 0)

    def _serve(self):
        while True:
            try:
                request = os.read(self._fuse, (1 << 20) + 8192)
            except OSError as error:
                if error.errno in (errno.EINTR, errno.ENOENT):
                    continue
                return os.close(self._fuse)
            _, operation, unique, node = struct.unpack_from("<IIQQ", request)
            if operation not in (2, 36, 42):  # FORGET, INTERRUPT and BATCH_FORGET get no answer.
                answer = self._answer(operation, node, request[40:])
                code, answer = (-answer, b"") if isinstance(answer, int) else (0, answer)
                try:
                    os.write(self._fuse, struct.pack("<IiQ", 16 + len(answer), code, unique) + answer)
                except OSError:
                    pass

    def _answer(self, operation, node, body):
        if operation == 26:  # INIT
            return struct.pack("<4I2H2I", 7, 26, 0, 1 << 5, 16, 12, 128 << 10, 1) + bytes(36)
        if operation == 1:  # LOOKUP
            return (
                struct.pack("<4Q2I", 2, 0, 3600, 3600, 0, 0) + self._attributes(2)
                if body == b"card\0"
                else errno.ENOENT
            )
        if operation in (3, 4):  # GETATTR, SETATTR
            return struct.pack("<Q2I", 3600, 0, 0) + self._attributes(node)
        if operation == 14:  # OPEN, with no cache
            return struct.pack("<Q2I", 0, 1, 0)
        if operation in (15, 16):  # READ, WRITE
            _, offset, length = struct.unpack_from("<QQI", body)
            if operation == 16:
                self.bytes[offset : offset + length] = body[40 : 40 + length]
                self.bad.difference_update(range(-(-offset // BLOCK), (offset + length) // BLOCK))
                return struct.pack("<2I", length, 0)
            if self.is_glitching or not self.bad.isdisjoint(range(offset // BLOCK, -(-(offset + length) // BLOCK))):
                self.failed_reads += 1
                return errno.EIO
            return self.bytes[offset : offset + length]
        if operation == 17:  # STATFS
            return struct.pack("<5Q4I", 0, 0, 0, 0, 0, BLOCK, 255, BLOCK, 0) + bytes(24)
        return b"" if operation in (18, 20, 25, 38) else errno.ENOSYS  # RELEASE, FSYNC, FLUSH, DESTROY


class on_card:
    """Moves a stopped node's folder to a new Card. Use it inside `with Mesh()`."""

    def __init__(self, node, **more):
        self.node, self.card = node, Card(node.mesh.root / f"{node.name}-card", **more)

    def __enter__(self):
        self.card.__enter__()
        _run("cp", "-a", self.node.dir, self.card.path / "node")
        self.node.dir = self.card.path / "node"
        return self.card

    def __exit__(self, *_):
        self.node.stop(9)
        self.card.__exit__()
