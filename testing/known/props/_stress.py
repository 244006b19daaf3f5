"""What the scripts about load share."""

import io
import tarfile

from _core import *


def each(work, items, at_once=8):
    from concurrent.futures import ThreadPoolExecutor

    with ThreadPoolExecutor(at_once) as pool:
        return list(pool.map(work, items))


def tar(files):
    out = io.BytesIO()
    with tarfile.open(fileobj=out, mode="w", format=tarfile.USTAR_FORMAT) as archive:
        for name, data in files:
            info = tarfile.TarInfo(name)
            info.size, info.mtime = len(data), int(time.time())
            archive.addfile(info, io.BytesIO(data))
    return out.getvalue()


def usage(node):
    """Memory in MiB (now, peak), open files, and seconds of processor."""
    fields = dict(line.split(":", 1) for line in open(f"/proc/{node.p.pid}/status"))
    times = open(f"/proc/{node.p.pid}/stat").read().rsplit(")", 1)[1].split()
    mib = lambda key: int(fields.get(key, "0").split()[0]) >> 10
    return (
        mib("VmRSS"),
        mib("VmHWM"),
        len(os.listdir(f"/proc/{node.p.pid}/fd")),
        (int(times[11]) + int(times[12])) / 100,
    )


def alerts(node):
    return sorted(node.alerts())
