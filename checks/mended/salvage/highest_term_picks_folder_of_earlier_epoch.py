"""Input: Three gateways have had a few elections. Machines 2 and 3 fail, so the island is salvaged from 1, and a repaired 2 is added with an empty folder.
Twenty updates are acknowledged. Machine 2 then fails for good, so a majority is gone again. By now machine 3 is repaired, with its disk. The operator previews
`salvage` at 1 and 3, and does what both previews and the runbook say: "the highest term, and among those the highest position" (on older code, the highest position).
Fault: Terms begin again at 1 in each epoch, so the folder from before the first salvage wins. All twenty updates are lost, though gateway 1 has them. No preview shows an epoch.
Right: They are kept: the preview shows the epoch, and the rule puts it first. Positions go on across a salvage, so the earlier rule chose gateway 1.
Promises: B13, U1, R7. Cause: bdf109de ranks by term, and Founding.write gives every new cluster term 1.
With --control, machine 3 stays lost. Run as root from the root of a checkout. Exits 1 while the fault is there."""
from core_rig import *

isl = Island(3, {"earth.": ""})
isl.start(1, 2, 3)
assert isl.well(1, 2, 3)
for _ in range(3):
    assert wait(isl.leader)
    lead = isl.leader()
    isl.kill(lead)
    assert wait(isl.leader)
    isl.start(lead)
    assert isl.well(1, 2, 3)
assert wait(lambda: isl.update(1, "earth.", ["old.earth. 60 IN A 192.0.2.9"])[0] == 200)
time.sleep(1)
isl.kill(1, 2, 3)


def salvage(i):
    assert "only member" in sh(f"{II} salvage earth/earth-{i}.toml --accept-loss")
    isl.start(i)
    assert wait(lambda: "Resumed" in isl.order(i, "resume --all"), 60) and wait(
        lambda: ask(address(i), "ns.earth.").answer
    )


salvage(1)
shutil.rmtree(isl.data(2))
isl.start(2)
print(isl.order(1, f"member add earth-2 {address(2)}:7053"))
assert isl.well(1, 2)
names = [f"saved{n}.earth." for n in range(20)]
for name in names:
    assert wait(lambda: isl.update(1, "earth.", [f"{name} 60 IN A 192.0.2.1"])[0] == 200)
seen = serial(address(1), "earth.")
isl.kill(2)
shutil.rmtree(isl.data(2))
isl.kill(1, how=signal.SIGTERM)
rank = {}
for i in (1,) if "--control" in sys.argv else (1, 3):
    said = sh(f"{II} salvage earth/earth-{i}.toml")
    print("--\n" + said)
    held, epoch = re.search(r"up to position (\d+)(?:, of term (\d+))?", said), re.search(
        r"epoch (\d+)", said
    )
    rank[i] = int(epoch[1]) if epoch else 0, int(held[2] or 0), int(held[1])
best = max(rank, key=rank.get)
salvage(best)
lost = [name for name in names if not ask(address(best), name).answer]
verdict(
    not lost,
    f"(epoch, term, position): {rank}; took {best}; {len(lost)} of 20 acknowledged updates are lost; serial {seen}, then {serial(address(best), 'earth.')}",
)
