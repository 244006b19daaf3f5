"""A tar file of text that is moved whole into a watched folder is saved cut short, and reads so with exit 0 and no warning.

A logger bundles a table and a line of JSON as export.tar, and renames that into place. The gateway takes it for rows, and
saves it only up to its last line feed. `get` gives a file that tar cannot unpack. The rest comes after an hour, or under
another name once the next bundle has come. So a name that is replaced more often than that never reads whole.
With --picture, a PGM image with no dark pixels reads as its header of 15 bytes.

It breaks Q205 ("a state that the file really had") and Q208 (a file that is written whole is saved once two looks find it
unchanged). The cause is `Shape::of` in frontends/src/watch/records.rs, which calls such a file text, and `Uncut::cut` in
tracker/cutting.rs, for which `looks_like_rows` is enough, though the file has never grown, is closed, and is not named for rows.
Right: the file reads whole. With --control the bundle is compressed.
"""

# Play: 15 s, steady

import io
import random
import sys
import tarfile

from _gate import Station
from _mesh import FAULT, csv, mesh, verdict

IS_A_PICTURE = FAULT and "--picture" in sys.argv


def export(number):
    if IS_A_PICTURE:
        return b"P5\n160 120\n255\n" + bytes(random.Random(number).choices(range(60, 200), k=160 * 120))
    stream = io.BytesIO()
    with tarfile.open(fileobj=stream, mode="w" if FAULT else "w:gz") as tar:
        for name, text in ("level.csv", csv(100 * number, 100)), ("status.json", f'{{"battery": 12.{number}}}'):
            entry = tarfile.TarInfo(name)
            entry.size = len(text)
            tar.addfile(entry, io.BytesIO(text.encode()))
    return stream.getvalue()


mesh()
gauge, short = Station().start(), []
for number in range(3):
    name, whole = f"{number}.pgm" if IS_A_PICTURE else "export.tar", export(number)
    gauge.add("export.tmp", whole)
    (gauge / "export.tmp").rename(gauge / name)
    synced = gauge.sync(2)
    data, code, said = gauge.get(name)
    print(f"{name}: {len(data)} of {len(whole)} bytes, exit {code}, {said!r}; sync said {synced.stderr}")
    if code == 0 and not said and data != whole:
        short.append(f"{len(data)} of {len(whole)} bytes")
verdict(short, f"reads that were short in silence: {short}; every version: {gauge.names('--versions')}")
