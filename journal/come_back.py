"""Draws come-back.png from come-back.csv, which holds figures of bench/come-back."""

import csv
from pathlib import Path

import matplotlib.pyplot as plt

HERE = Path(__file__).parent
PANELS = {
    "names_millions": ("away_s", "15", "millions of names (15 s away; at 2, after a flood)"),
    "away_s": ("names_millions", "2", "seconds away (2 million names)"),
}

with open(HERE / "come-back.csv", newline="") as file:
    rows = list(csv.DictReader(file))

figure, panels = plt.subplots(1, 2, figsize=(9, 3.6), sharey=True, layout="constrained")
for panel, (varied, (fixed, value, label)) in zip(panels, PANELS.items()):
    for version, marker in (("276fc31", "x"), ("c0afff0", "+"), ("now", "o")):
        own = [row for row in rows if row["version"] == version and row[fixed] == value]
        points = ([float(row[column]) for row in own] for column in (varied, "return_s"))
        panel.scatter(*points, marker=marker, label=version)
    panel.axhline(3, color="grey", linestyle=":", label="3 s")
    panel.set(xlabel=label)
    panel.set_xlim(left=0)
panels[0].set(ylabel="start to first answer in a drain, s")
panels[0].set_ylim(bottom=0)
panels[0].legend()
figure.savefig(HERE / "come-back.png", dpi=100)
