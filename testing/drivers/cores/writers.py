"""Writers that wait for each write before the next. They have a process each, or Python would be the limit."""

import multiprocessing
import os
import time
from collections.abc import Callable, Sequence
from contextlib import AbstractContextManager
from multiprocessing.connection import Connection

from testing.drivers.cores.bench import Bench, Timing, Work

# Writes some objects, from a number on, and waits until they are safe.
Write = Callable[[int, list[bytes]], None]
# Connects the writer with this number.
Connect = Callable[[int], AbstractContextManager[Write]]


def time_writers(bench: Bench, work: Work, servers: Sequence[int], connect: Connect, at_once: int = 1) -> Timing:
    forking = multiprocessing.get_context("fork")
    pipes, processes = [], []
    try:
        for number in range(work.writers):
            ours, theirs = forking.Pipe()
            processes.append(forking.Process(target=write, args=(work, connect(number), at_once, theirs)))
            processes[-1].start()
            theirs.close()
            pipes.append(ours)
        for pipe in pipes:
            pipe.recv()
        with bench.timed(work, servers) as timing:
            for pipe in pipes:
                pipe.send("go")
            timing.waits_s = [wait_s for pipe in pipes for wait_s in pipe.recv()]
        for process in processes:
            process.join()
        return timing
    finally:
        for process in processes:
            process.kill()


def write(work: Work, connection: AbstractContextManager[Write], at_once: int, pipe: Connection) -> None:
    bodies, waits_s = [os.urandom(work.object_bytes) for _ in range(work.objects_each)], []
    with connection as write_some:
        pipe.send("ready")
        pipe.recv()
        for first in range(0, len(bodies), at_once):
            began = time.monotonic()
            write_some(first, bodies[first : first + at_once])
            waits_s.append(time.monotonic() - began)
        pipe.send(waits_s)
