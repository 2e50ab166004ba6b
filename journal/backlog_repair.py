"""Draws backlog-repair.png from backlog-repair.csv. last-seconds.md gives the method."""

import csv
from pathlib import Path

import matplotlib.pyplot as plt

HERE = Path(__file__).parent
PANELS = {"0": ("no loss", 50), "5": ("5% loss, in bursts of 50", 60)}

with open(HERE / "backlog-repair.csv", newline="") as file:
    rows = list(csv.DictReader(file))

figure, panels = plt.subplots(
    1, 2, figsize=(10, 3.8), sharex=True, sharey=True, layout="constrained"
)
for panel, (loss, (title, target)) in zip(panels, PANELS.items()):
    own = [row for row in rows if row["loss_percent"] == loss]
    for row, marker in zip(own, "sv^x"):
        panel.scatter(
            float(row["mb"]), float(row["applied_s"]), marker=marker, label=row["schedule"]
        )
    panel.axhline(target, color="grey", linestyle=":", label="target")
    panel.set(title=title, xlabel="MB that Earth sent until Mars had it all")
panels[0].set(ylabel="mean seconds until it is applied")
panels[0].legend(loc="upper left")
figure.savefig(HERE / "backlog-repair.png", dpi=100)
