"""Plots the last seven days of the demo's well, with the rain above it.

    blindmesh demo --stay                  # in another terminal; it prints its folder
    BLINDMESH_DIR=FOLDER/ben python hydrograph.py hydrograph.png
"""

import sys

import fsspec
import matplotlib.pyplot as plt
import pandas as pd

mesh = fsspec.filesystem("blindmesh")


def last_week(station):
    """`since` chooses files by when they were saved. The demo's rows are from 2014, so they are cut by their own times."""
    names = mesh.glob(f"{station}/**/*.csv", since="7d")
    days = [pd.read_csv(f"blindmesh://{name}", index_col="time", parse_dates=True) for name in names]
    rows = pd.concat(days).sort_index()
    return rows[rows.index > rows.index[-1] - pd.Timedelta(days=7)]


rain, well = last_week("rain-gauge"), last_week("well")
figure, (above, below) = plt.subplots(2, sharex=True, height_ratios=[1, 3], layout="constrained")
above.bar(rain.index, rain["rain_mmday"] / 24, width=1 / 24)
above.invert_yaxis()
above.set_ylabel("Rain (mm/h)")
below.plot(well.index, well["gwhead_m"])
below.set_ylabel("Groundwater head (m)")
figure.autofmt_xdate()
figure.savefig(sys.argv[1])
print(f"{len(well)} readings, from {well.index[0]} to {well.index[-1]}; the highest is {well['gwhead_m'].max()} m")
