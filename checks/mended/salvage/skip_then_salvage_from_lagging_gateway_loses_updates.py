"""Input: Three gateways of 0.5, two with the new package. A follower is killed just before the others, and misses four acknowledged updates.
`skip` of an earlier entry (a sound one stands in) is refused on all three. The operator does what the follower's refusal says.
Fault: It says to salvage from any one. The follower lacks the later updates.
Right: It says how to find the gateway that has them all.
Promises: B13, U1.
Cause: The refusal comes from the last 0.5, and a salvage reads one log.
With --control, the follower is not killed early. Run from the root of a checkout. Exits 1 while the fault is there."""
from upgrade_rig import *

isl = Mixed(3, {"earth.": "", "farm.earth.": ""})
isl.install(1, 2)
assert isl.well(1, 2, 3) and wait(isl.leader)
for attempt in range(6):
    lead = isl.leader()
    lag = 1 if lead != 1 else 2
    for n in range(30):
        isl.update(lead, "earth.", [f"warm{attempt}-{n}.earth. 60 IN A 192.0.2.9"])
    time.sleep(2 + random.random())
    position = isl.status(lead)["cluster"]["applied"] + 1
    assert isl.update(lead, "earth.", [f"bad{attempt}.earth. 60 IN A 192.0.2.66"])[0] == 200
    names = [f"host{attempt}-{n}.farm.earth." for n in range(6)]
    for n, name in enumerate(names):
        if n == 2 and not CONTROL:
            time.sleep(0.03)
            isl.signal(lag, signal.SIGKILL)
        assert isl.update(lead, "farm.earth.", [f"{name} 60 IN A 192.0.2.1"])[0] == 200
    time.sleep(0.05)
    isl.kill(1, 2, 3)
    said = {i: sh(f"{NEW} skip earth/earth-{i}.toml {position}") for i in (1, 2, 3)}
    say(lead, lag, said)
    if "--force on one" in said[lag]:
        break
    for i in (1, 2, 3):
        sh(f"{NEW} skip earth/earth-{i}.toml {position} --cancel")
    isl.start(1, 2, 3)
    assert isl.well(1, 2, 3) and wait(isl.leader)
else:
    assert False, "never in time"
if "highest term" not in said[lag]:
    verdict(False, "the refusal does not say which gateway to take")
reach = {}
for i in (1, 2, 3):
    sh(f"{NEW} skip earth/earth-{i}.toml {position} --force")
    held = re.search(r"position (\d+), of term (\d+)", sh(f"{NEW} salvage earth/earth-{i}.toml"))
    reach[i] = int(held[2]), int(held[1])
say(lag, reach)
best = max(reach, key=reach.get)
say(sh(f"{NEW} salvage earth/earth-{best}.toml --accept-loss"))
isl.start(best)
assert wait(lambda: "Resumed" in isl.order(best, "resume --all"), 60)
assert wait(lambda: ask(address(best), "ns.farm.earth.").answer)
lost = [n for n in names if not ask(address(best), n).answer]
verdict(not lost, f"{len(lost)} of 6 later acknowledged updates are lost: {lost}")
