"""Input: A ship's gateway has 512 MiB. It holds earth. whole, a million names with one address each, for which
docs/guide/sizing.md allows about 410 MiB. Its operator preloads those names, so that they stay, and runs `unsubscribe earth.`
Fault: The gateway runs out of heap and ends, and does so again at every start. Even its own names no longer resolve.
Right: Whether the order is taken or refused, the gateway goes on answering, or at the least does so after a restart.
Promises: B15 and A6 (local names resolve), T29 (a zone that turns partial keeps its names), docs/guide/sizing.md.
Cause: Replicas.shrink turns a zone partial in one log entry. It first builds a map with a Verdict for
every name that is kept (Holdings.namesIn, KeptNames.of, ProvedVerdicts.of), and only then packs them. The entry is
committed before it is applied, so each start meets it again.
With --control, the order is left out, and the gateway is killed and started instead.
Run from the root of a checkout. Exits 1 while the fault is there."""
import sys

from lab import *  # first, since rig leaves the checkout's folder
import rig

NAMES = 1_000_000

with scratch() as f:
    zone = write_zone(
        f, "earth.", *(f"h{i} A 10.{i >> 16}.{i >> 8 & 255}.{i & 255}" for i in range(NAMES))
    )
    islands = {
        "earth": island("earth.", [zone], nodes=1),
        "ship": island("ship.", [write_zone(f, "ship.")], ["earth."], nodes=1),
    }
    with lab_up(f, islands, [contact("earth", "ship", 0.3)]) as lab:
        ship = lab.nodes("ship")[0]

        def order(words):
            return " ".join(
                rig.sh(f"{rig.II} {words} --dir {lab.folder} --island ship", 90).split()
            )

        def answers(seconds):
            return rig.wait(
                lambda: values(lab.ask(ship, "ns.ship.")) and values(lab.ask(ship, "h5.earth.")),
                seconds,
            )

        log = lab.folder / "ship-1/node.log"

        def restart():
            rig.sh(f"{rig.II} lab kill ship-1 --dir {lab.folder}")
            rig.sh(
                f"INTERISLAND_JAVA_OPTIONS=-XX:MaxRAM=512m {rig.II} lab start ship-1 --dir {lab.folder}",
                40,
            )

        restart()
        assert answers(30), "the ship does not start in 512 MiB"
        (f / "names.txt").write_text("".join(f"h{i}.earth.\n" for i in range(NAMES)))
        said = order(f"preload {f}/names.txt")
        assert f"{NAMES} held" in said, said
        if "--control" not in sys.argv:
            print("unsubscribe says:", order("unsubscribe earth."))
        time.sleep(5)
        before = answers(5)
        restart()
        time.sleep(10)
        after = answers(10)
        ends = log.read_text().count("OutOfMemoryError")
        rig.verdict(
            after,
            f"the ship {'answers' if before else 'is silent'}, and after a restart {'answers' if after else 'is silent'}; its log has {ends} OutOfMemoryError",
        )
