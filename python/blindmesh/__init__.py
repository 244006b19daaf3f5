"""Reads a mesh from Python, on an analyst's or a guest's machine.

    blindmesh.rows("*/level*", since="2027-01-01").to_pandas()
    pandas.read_csv("blindmesh://gauge-7/level.csv")

It asks the `blindmesh` program, so there is no endpoint or credential to set up, and the node need not be running.
"""

from .filesystem import FileSystem
from .program import Doubt, Error, NotWhole
from .readings import rows

__all__ = ["Doubt", "Error", "FileSystem", "NotWhole", "rows"]
