"""A log that is rotated after `duckdb.read_csv(urls)`, and before that relation's rows are fetched, is left out in silence.

The URLs are from `mesh.glob`. DuckDB opens each file once to learn its columns, and again for each query of the relation.
With --pandas a script first reads each file's header, and then its rows. Either gets 2 of 102 rows, and no warning.

It breaks P56, and PYTHON.md ("If a log is rotated or merged between a `glob` ... and its opening ... `open` raises").
The cause is `Listings.check` in python/blindmesh/listings.py, which takes a name off its listing at the first opening.
Right: `NotWhole`, or every row. With --control nothing opens the file before it is rotated.
"""

# Play: 10 s, steady

import os
import sys
import warnings

import duckdb
import fsspec
import pandas
from _gate import HEADER, Station
from _mesh import FAULT, ROOT, csv, mesh, verdict

import blindmesh

IS_PANDAS = "--pandas" in sys.argv
mesh()
os.environ["BLINDMESH_DIR"] = str(ROOT / "ada")
warnings.simplefilter("error", blindmesh.Doubt)
fsspec.register_implementation("blindmesh", blindmesh.FileSystem, clobber=True)
files, gauge = fsspec.filesystem("blindmesh"), Station().start()
duckdb.register_filesystem(files)
gauge.add("level.csv", HEADER + csv(0, 100))
gauge.sync()

urls = [f"blindmesh://{name}" for name in files.glob("gauge/level*.csv*")]
if FAULT:
    opened = pandas.read_csv(urls[0], nrows=0) if IS_PANDAS else duckdb.read_csv(urls)
(gauge / "level.csv").rename(gauge / "level.csv.1")
gauge.add("level.csv", HEADER + csv(100, 2))
gauge.sync()
try:
    count = len(pandas.read_csv(urls[0]) if IS_PANDAS else (opened if FAULT else duckdb.read_csv(urls)).fetchall())
except (blindmesh.NotWhole, blindmesh.Doubt, duckdb.Error) as error:
    verdict(False, f"refused: {error}")
verdict(count < 100, f"it read {count} rows with no error or warning, and 100 were confirmed before the glob")
