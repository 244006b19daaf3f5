"""A log that is rotated after `mesh.glob` is left out in silence, if its names are then read by pandas or DuckDB.

A script lists 'gauge/level*.csv*', and reads each name as PYTHON.md shows, with
`pandas.read_csv("blindmesh://...")`. The logger rotates level.csv in between. The script gets 2 of 102 confirmed
rows, with no error or warning. With --duckdb the list of URLs goes to `duckdb.read_csv`, to the same effect.

It breaks P56, and PYTHON.md ("If a log is rotated between a `glob`, `find` or `ls` and its opening ... `open`
raises"). The cause is in python/blindmesh. `FileSystem.__init__` gives each instance its own `Listings`, and pandas
makes a new instance for each URL. DuckDB shares the instance, but globs each URL again, and `Listings.note` then
overwrites what the first listing had noted. Right: `NotWhole`, or every row. With --control, pandas is given
`mesh.open(name)`.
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

mesh()
os.environ["BLINDMESH_DIR"] = str(ROOT / "ada")
warnings.simplefilter("error", blindmesh.Doubt)
fsspec.register_implementation("blindmesh", blindmesh.FileSystem, clobber=True)
files, gauge = fsspec.filesystem("blindmesh"), Station().start()
duckdb.register_filesystem(files)
gauge.add("level.csv", HEADER + csv(0, 100))
gauge.sync()

urls = [f"blindmesh://{name}" for name in files.glob("gauge/level*.csv*")]
(gauge / "level.csv").rename(gauge / "level.csv.1")
gauge.add("level.csv", HEADER + csv(100, 2))
gauge.sync()
try:
    if FAULT and "--duckdb" in sys.argv:
        count = len(duckdb.read_csv(urls).fetchall())
    else:
        count = sum(len(pandas.read_csv(url if FAULT else files.open(url))) for url in urls)
except (blindmesh.NotWhole, blindmesh.Doubt, duckdb.Error) as error:
    verdict(False, f"refused: {error}")
verdict(count < 100, f"it read {count} rows with no error or warning, and 100 were confirmed before the glob")
