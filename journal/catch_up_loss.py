"""Draws catch-up-loss.png from catch-up-loss.csv, which holds the output of LossStudy."""

import csv
from pathlib import Path

import matplotlib.pyplot as plt

HERE = Path(__file__).parent
DESIGNS = {
    "selective": "selective repair alone",
    "coded": "erasure coding, then repair",
}

with open(HERE / "catch-up-loss.csv", newline="") as file:
    rows = [row for row in csv.DictReader(file) if row["setting"] == "plain"]

figure, panels = plt.subplots(1, 2, figsize=(9, 3.8), sharey=True, layout="constrained")
for panel, burst, title in zip(panels, ("1", "50"), ("random loss", "bursts of 50")):
    for design, label in DESIGNS.items():
        own = [
            row
            for row in rows
            if row["design"] == design and (row["burst"] == burst or row["loss_percent"] == "0")
        ]
        loss, median, worst = (
            [float(row[column]) for row in own] for column in ("loss_percent", "median_s", "max_s")
        )
        panel.plot(loss, median, marker="o", label=label)
        panel.fill_between(loss, median, worst, alpha=0.15)
    panel.axhline(75, color="grey", linestyle=":", label="75 s")
    panel.set(title=title, xlabel="loss on each hop, %", yscale="log")
panels[0].set_ylabel("catch-up, s (median; shaded to the worst)")
panels[0].legend(loc="lower right", bbox_to_anchor=(1, 0.1))
figure.savefig(HERE / "catch-up-loss.png", dpi=100)
