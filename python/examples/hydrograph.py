"""Plots the last seven days of the demo's well, with the rain above it.

    blindmesh demo --stay                  # in another terminal; it prints its folder
    BLINDMESH_DIR=FOLDER/ben python hydrograph.py hydrograph.png
"""

import sys

import matplotlib.pyplot as plt

import blindmesh


def last_week(station):
    return blindmesh.rows(f"{station}/2014/", since="2014-07-25").to_pandas().set_index("time")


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
