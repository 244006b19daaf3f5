#!/usr/bin/env python3
"""Draws the plots of docs/GROWTH.md from the CSV files beside them. Needs `pip install matplotlib`.

Every run is a dot, and the line goes through the median.
"""

import sys
from collections import defaultdict
from pathlib import Path
from statistics import median

import matplotlib.pyplot as plt
from matplotlib.ticker import EngFormatter, NullLocator

from common import table

FOLDER = Path(__file__).resolve().parents[2] / "docs" / "growth"
P99, WORST = ("p99_over_floor", 1.05), ("worst_gateway_over_floor", 1.2)
ROLES = ["gateway", "archive", "analyst"]


def series(panel, rows, x, y, label=None, scale=1):
    runs = defaultdict(list)
    for row in rows:
        if row.get(y):
            runs[float(row[x])].append(float(row[y]) * scale)
    xs = sorted(runs)
    (line,) = panel.plot(xs, [median(runs[at]) for at in xs], label=label)
    panel.plot(*zip(*((at, run) for at in xs for run in runs[at])), ".", color=line.get_color())


def over_floor(panel, fleets, x, figure):
    """`fleets` are rows by their label."""
    column, target = figure
    for label, rows in fleets.items():
        series(panel, rows, x, column, label)
    panel.axhline(target, color="grey", linestyle=":", label="target")
    panel.set_ylim(0.95, 1 + (max(panel.get_ylim()[1], target) - 1) * 1.3)


def draw(name, heading, x_label, ticks, titles, fill, log=True):
    columns = min(3, len(titles))
    lines = len(titles) // columns
    figure, panels = plt.subplots(lines, columns, figsize=(11, 0.4 + 2.9 * lines), layout="constrained")
    fill(*panels.flat)
    for panel, title in zip(panels.flat, titles):
        panel.set(title=title, xlabel=x_label, xscale="log" if log else "linear", xticks=ticks)
        panel.xaxis.set(major_formatter=EngFormatter(sep="") if ticks[-1] > 1e5 else "{x:,.0f}")
        panel.xaxis.set(minor_locator=NullLocator())
        if panel.get_autoscaley_on() and panel.get_yscale() == "linear":
            panel.set_ylim(0, panel.get_ylim()[1] * 1.25)
        if panel.get_legend_handles_labels()[0]:
            panel.legend(frameon=False, fontsize=8)
    figure.suptitle(heading, fontweight="bold")
    figure.savefig(FOLDER / f"{name}.svg", metadata={"Date": None})
    for folder in sys.argv[1:]:
        figure.savefig(Path(folder) / f"{name}.png")


def history():
    rows = table.read(FOLDER / "history.csv")

    def fill(link, cpu, memory, restart, copy, passes):
        series(link, rows, "objects", "reconnect_bytes")
        series(cpu, rows, "objects", "reconnect_archive_cpu_ms", "the three archives")
        series(cpu, rows, "objects", "reconnect_gateway_cpu_ms", "the gateway")
        series(memory, rows, "objects", "archive_busy_rss_mib", "taking in objects")
        series(memory, rows, "objects", "restart_rss_mib", "after a restart")
        series(restart, rows, "objects", "restart_s", scale=1e3)
        series(copy, rows, "objects", "cpu_us_per_copy")
        series(passes, rows, "objects", "rebuild_s", "rebuild a lost index")
        series(passes, rows, "objects", "verify_s", "verify")
        passes.set_yscale("log")

    titles = [
        "A reconnect, bytes",
        "A reconnect, CPU ms",
        "An archive's peak memory, MiB",
        "From SIGKILL to ready, ms",
        "An archive's CPU for a new object, µs",
        "Passes over everything, s",
    ]
    draw("history", "A thousand times the history", "objects", [2e4, 2e5, 2e6, 2e7], titles, fill)


def storms(name, heading, x, ticks, fleets, memory_column, log=True):
    def fill(p99, worst, memory):
        over_floor(p99, fleets, x, P99)
        over_floor(worst, fleets, x, WORST)
        for role in ROLES:
            series(memory, sum(fleets.values(), []), x, memory_column.format(role), role)

    titles = ["p99 wait over its floor", "Worst gateway over its floor", "Peak memory, MiB"]
    draw(name, heading, x.removeprefix("fleet."), ticks, titles, fill, log)


def by(column, name, label):
    fleets = defaultdict(list)
    for row in table.read(FOLDER / f"{name}.csv"):
        fleets[label.format(row[column])].append(row)
    return fleets


def ageing():
    rows, work = table.read(FOLDER / "ageing.csv"), table.read(FOLDER / "ageing-work.csv")

    def fill(roster, radio, memory, storm, rewrap, tail):
        for panel, column in [(storm, "storm_s"), (rewrap, "rewrap_mb"), (tail, "tail_mb")]:
            series(panel, work, "year", column)
        storm.axhline(float(work[0]["storm_floor_s"]), color="grey", linestyle=":", label="floor")
        tail.axhline(40, color="grey", linestyle=":", label="target")
        series(roster, rows, "year", "roster_bytes", scale=1e-6)
        series(radio, [row for row in rows if row["year"] != "0"], "year", "sleepers_bytes", scale=1e-3)
        radio.axhline(100, color="grey", linestyle=":", label="target")
        for build in sorted({row["build"] for row in rows}):
            series(memory, [row for row in rows if row["build"] == build], "year", "awake_mib", f"{build} build")
        memory.axhline(32, color="grey", linestyle=":", label="target")

    titles = ["The roster, MB", "A year's sleep, kB of radio", "A running gateway's peak, MiB"]
    titles += ["A storm's slowest gateway, s", "The rewrap of a file a year, MB", "Every station's last row, MB"]
    draw("ageing", "Ten years of a national fleet's churn", "Year", list(range(0, 11, 2)), titles, fill, log=False)


def main():
    ageing()
    plt.rcParams.update(
        {
            "font.size": 9,
            "axes.spines.top": False,
            "axes.spines.right": False,
            "svg.fonttype": "none",
            "svg.hashsalt": "blindmesh",
        }
    )
    in_lab, on_hosts = "{}_rss_mib", "peak_rss_mib.{}"
    history()
    storms(
        "gateways",
        "More gateways, all on one 8-core machine",
        "gateways",
        [30, 60, 120, 240, 480, 962],
        by("archives", "gateways", "{} archives"),
        in_lab,
    )
    storms(
        "archives",
        "More archives, all on one 8-core machine",
        "archives",
        [3, 6, 12, 20, 30],
        by("gateways", "archives", "{} gateways"),
        in_lab,
        log=False,
    )
    storms(
        "hosts",
        "Each archive on its own machine, at three sites",
        "fleet.archives",
        [6, 12, 18, 24, 30],
        by("fleet.gateways", "hosts", "{} gateways"),
        on_hosts,
        log=False,
    )
    storms(
        "capacity",
        "How many gateways three archives serve",
        "fleet.gateways",
        [2000, 3000, 4000, 5000, 6000],
        by("fleet.archives", "capacity-before", "before") | by("fleet.archives", "capacity", "now"),
        on_hosts,
        log=False,
    )


main()
