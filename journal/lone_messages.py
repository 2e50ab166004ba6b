"""Draws lone-messages.png from lone-messages.csv, which holds figures of LoneStudy."""

import csv
from pathlib import Path

import matplotlib.pyplot as plt

HERE = Path(__file__).parent
PANELS = {
    ("5", "0.3"): "5 s each way, fades of 0.3 s",
    ("1320", "10"): "22 minutes each way, fades of 10 s",
}

with open(HERE / "lone-messages.csv", newline="") as file:
    rows = list(csv.DictReader(file))

figure, panels = plt.subplots(1, 2, figsize=(10, 3.8), layout="constrained")
for panel, (case, title) in zip(panels, PANELS.items()):
    own = [row for row in rows if (row["light_s"], row["length"]) == case]
    for row, marker in zip(own, "sov^<>x"):
        panel.scatter(float(row["kb"]), float(row["mean_s"]), marker=marker, label=row["schedule"])
    panel.set(title=title, xscale="log", xlabel="kB for a request and its reply")
    panel.set_ylim(bottom=0)
panels[0].set(ylabel="mean delay beyond the light time, s")
panels[1].legend()
figure.savefig(HERE / "lone-messages.png", dpi=100)
