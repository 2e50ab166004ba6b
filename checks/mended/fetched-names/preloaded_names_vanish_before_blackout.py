"""Input: an operator preloads two emergency names at Tharsis. No host uses them for 60 days, and then the link is cut.
Fault: both have been dropped as unused, with no alarm and nothing in `names list`, so they miss when they are first needed.
Right: a preloaded name is held until `names drop`. With --control the cut comes after 30 days.
Exits 1 while the fault is there."""
from lab import *

NAMES = {"oncall.med.earth.": ["192.0.2.14"], "poison.med.earth.": ["192.0.2.15"]}

with scratch() as folder:
    zones = [
        write_zone(folder, "earth."),
        write_zone(folder, "med.earth.", "oncall A 192.0.2.14", "poison A 192.0.2.15"),
    ]
    islands = {
        "earth": island("earth.", zones, nodes=1),
        "tharsis": island("tharsis.", [write_zone(folder, "tharsis.")], nodes=1),
    }
    with lab_up(
        folder, islands, [contact("earth", "tharsis", 10, end_s=200 * DAY)], speed=20
    ) as lab:
        (folder / "names.txt").write_text("\n".join(NAMES) + "\n")
        done = subprocess.run(
            [
                PRODUCT,
                "preload",
                folder / "names.txt",
                "--wait",
                "60",
                "--dir",
                lab.folder,
                "--island",
                "tharsis",
            ],
            capture_output=True,
        )
        need(done.returncode == 0, f"the preload failed: {done.stderr[-160:]!r}")
        for day in range(10, 31 if "--control" in sys.argv else 61, 10):
            lab.run("skip", "--to", day * DAY)
            time.sleep(5)
        time.sleep(20)
        lab.run("link", "down", "earth", "tharsis")
        lost = [
            name
            for name, right in NAMES.items()
            if values(lab.ask(lab.nodes("tharsis")[0], name)) != right
        ]
        need(not lost, f"{day} days after their preload, these miss in a blackout: {lost}")
        print(f"both names are held after {day} days")
