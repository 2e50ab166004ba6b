"""Draws miss-load.png from miss-load.csv, which holds figures of bench/miss-load."""

import csv
from pathlib import Path

import matplotlib.pyplot as plt

HERE = Path(__file__).parent

with open(HERE / "miss-load.csv", newline="") as file:
    rows = list(csv.DictReader(file))

figure, panel = plt.subplots(figsize=(6, 3.6), layout="constrained")
for version, label, marker in (("c1116320", "version 0.4", "x"), ("9c76087f", "version 0.5", "o")):
    own = [row for row in rows if row["version"] == version]
    points = ([int(row[column]) for row in own] for column in ("offered_per_s", "on_time_per_s"))
    panel.scatter(*points, marker=marker, label=label)
panel.axline((0, 0), slope=1, color="grey", linestyle=":", label="all")
panel.set(xlabel="misses offered a second", ylabel="tickets within 250 ms, a second")
panel.legend()
figure.savefig(HERE / "miss-load.png", dpi=100)
