"""Draws federation.png from federation.csv, which holds results of bench/federation."""

import csv
from pathlib import Path

import matplotlib.pyplot as plt

HERE = Path(__file__).parent
PANELS = {
    "arrival": ("Earth's updates: time / earliest by the plan", 1.2),
    "bytes": ("link bytes / those with one subscriber", 1.3),
    "entries": ("log entries in four hours", None),
    "cpu": ("an outpost's node: % of a core", None),
    "memory": ("an outpost's node: MiB", None),
    "latency": ("an outpost's lookups: ms", None),
}

with open(HERE / "federation.csv", newline="") as file:
    rows = list(csv.DictReader(file))

figure, panels = plt.subplots(2, 3, figsize=(12, 6.5), layout="constrained")
for panel, (measure, (title, target)) in zip(panels.flat, PANELS.items()):
    own = [row for row in rows if row["measure"] == measure]
    for series in dict.fromkeys(row["series"] for row in own):
        points = [(int(r["islands"]), float(r["value"])) for r in own if r["series"] == series]
        panel.plot(*zip(*points), marker="o", label=series)
    if target:
        panel.axhline(target, color="grey", linestyle="--", label="target")
    panel.set(title=title, xlabel="islands", xscale="log")
    panel.set_xticks([10, 30, 100, 300], ["10", "30", "100", "300"])
    if measure == "entries":
        panel.set_yscale("log")
    else:
        panel.set_ylim(0, panel.get_ylim()[1] * 1.1)
    panel.legend(fontsize="small", ncols=2, loc="lower center")
figure.savefig(HERE / "federation.png", dpi=90)
