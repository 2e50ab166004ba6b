"""Input: An island of three runs 0.1. Its first gateway is upgraded to this version, and is given `accept-clocks`.
Fault: The two gateways that are still at 0.1 crash on the order's log entry, and again at every start, so the island refuses
every lookup. Going back cannot help, since the upgraded gateway's log has the entry too. Other orders that 0.1 does not
know, such as `hide`, are refused with "first upgrade every gateway".
Right: The order is refused, and the island goes on answering.
Promises: R10 (an island upgrades node by node while answering, and can go back) and O1.
Cause: DirectoryRoutes.addTo proposes Timekeeper.Accept without a look at the island's format.
Run from the root of a git checkout, from whose history it builds 0.1 (or set EARLIER to that release's launcher).
Exits 1 while the fault is there. --control leaves the order out."""
import sys
import lab as harness
from lab import *

with scratch() as f:
    if "EARLIER" not in os.environ:
        subprocess.run(
            f"mkdir {f}/old && git archive 276fc31 | tar -xC {f}/old && {f}/old/bin/interisland --version",
            shell=True,
            check=True,
        )
    old = harness.PRODUCT = Path(os.environ.get("EARLIER", f / "old/bin/interisland"))
    with lab_up(f, {"earth": island("earth.", [write_zone(f, "earth.")])}) as lab:
        nodes, processes = lab.nodes("earth"), {}

        def start(name, launcher):
            log = open(lab.folder / name / "node.log", "a")
            processes[name] = subprocess.Popen(
                [launcher, "node", lab.folder / name / "node.toml"], stdout=log, stderr=log
            )

        def answers(node):
            with suppress(*NO_REPLY):
                return lab.serial(node, "earth.") is not None
            return False

        try:
            for node, launcher in zip(nodes, [PRODUCT, old, old]):
                lab.run("kill", node["name"])
                start(node["name"], launcher)
                wait_for(lambda: answers(node), 60, "a restarted gateway")
            if "--control" not in sys.argv:
                done = subprocess.run(
                    [PRODUCT, "accept-clocks", "--dir", lab.folder, "--island", "earth-1"],
                    capture_output=True,
                    text=True,
                )
                print(done.stdout + done.stderr)
            crashes = 0
            for _ in range(3):
                time.sleep(8)
                for name, process in list(processes.items()):
                    if process.poll() is not None:
                        crashes += 1
                        start(name, old)
            time.sleep(8)
            print(
                *[
                    line[:200]
                    for line in (lab.folder / "earth-2/node.log").read_text().splitlines()
                    if "Exception" in line
                ][:2],
                sep="\n",
            )
            up = sum(map(answers, nodes))
            print(f"{crashes} crashes; {up} of 3 gateways answer, 30 s and three restarts later")
            sys.exit(0 if up == 3 and not crashes else 1)
        finally:
            for process in processes.values():
                process.kill()
                process.wait()
