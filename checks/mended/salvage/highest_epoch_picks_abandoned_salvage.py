"""Input: Three gateways lose power, and 2 and 3 seem lost. The operator runs `salvage --accept-loss` at 1. Before 1 is started, 2 and 3 come back and go on, so 1 stays off.
Twenty updates are acknowledged. Machine 3 then fails for good. The operator previews `salvage` at 1 and 2, and takes the one that the previews' rule names.
Fault: Folder 1 has the highest epoch, though that epoch never ran. All twenty updates are lost, though gateway 2 has them. The rule before (term, then position) chose 2.
Right: They are kept: a folder whose epoch has taken no entry does not outrank the others, or the preview says that it has never run.
Promises: B13, U1, R7. Cause: 8f3bc0a7 takes a higher epoch for a later history, but an epoch is only the time of the `salvage` or `restore` command.
With --control, the first salvage is only previewed. Run as root from the root of a checkout. Exits 1 while the fault is there."""
from core_rig import *

isl = Island(3, {"earth.": ""})
isl.start(1, 2, 3)
assert isl.well(1, 2, 3)
assert wait(lambda: isl.update(1, "earth.", ["old.earth. 60 IN A 192.0.2.9"])[0] == 200)
time.sleep(1)
isl.kill(1, 2, 3)
sh(f"{II} salvage earth/earth-1.toml" + " --accept-loss" * ("--control" not in sys.argv))
isl.start(2, 3)
assert isl.well(2, 3)
names = [f"saved{n}.earth." for n in range(20)]
for name in names:
    assert wait(lambda: isl.update(2, "earth.", [f"{name} 60 IN A 192.0.2.1"])[0] == 200)
isl.kill(3)
isl.kill(2, how=signal.SIGTERM)
rank = {}
for i in 1, 2:
    said = sh(f"{II} salvage earth/earth-{i}.toml")
    print("--\n" + said)
    held, epoch = re.search(r"up to position (\d+)(?:, of term (\d+))?", said), re.search(
        r"in epoch (\d+)", said
    )
    if not re.search("never (run|ran|started)", said):
        rank[i] = int(epoch[1]) if epoch else 0, int(held[2] or 0), int(held[1])
best = max(rank, key=rank.get)
assert "only member" in sh(f"{II} salvage earth/earth-{best}.toml --accept-loss")
isl.start(best)
assert wait(lambda: "Resumed" in isl.order(best, "resume --all"), 60) and wait(
    lambda: ask(address(best), "ns.earth.").answer
)
lost = [name for name in names if not ask(address(best), name).answer]
verdict(
    not lost,
    f"(epoch, term, position): {rank}; took {best}; {len(lost)} of 20 acknowledged updates are lost",
)
