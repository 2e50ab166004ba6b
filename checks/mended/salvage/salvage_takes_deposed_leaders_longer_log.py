"""Input: Five gateways. The leader and a follower are cut off from the rest while hosts send them updates, so their logs end in entries that were never saved.
The other three elect a leader and acknowledge five updates (one call). Then three gateways are lost for good. The old leader and one of the other side survive, both sound.
The operator follows "Carry on from a lone survivor": previews `salvage` at both, takes the highest term, if one is shown, and position, and empties and adds the other.
Fault: The old leader has the highest position (and the higher serial). The five acknowledged updates are lost, though the other survivor had them.
Right: They are kept. The runbook's table says that only "what only they [the lost nodes] had" can be lost.
Promises: B13, U1, R7; runbooks.md, "Carry on from a lone survivor" step 1 (and "Skip a log entry", which has the same rule).
Cause: Salvage.replay applies uncommitted entries too, and SalvageCommand prints the position without the last entry's term. Raft's newest log is by (term, position).
With --control, no updates are sent to the cut-off side. Run as root from the root of a checkout. Exits 1 while the fault is there."""
from core_rig import *

CONTROL = "--control" in sys.argv
isl = Island(5, {"earth.": ""})
isl.start(*isl.members)
assert isl.well(*isl.members, seconds=120) and wait(isl.leader)
for n in range(200):
    isl.update(1 + n % 5, "earth.", [f"warm{n}.earth. 60 IN A 192.0.2.9"])
old = isl.leader()
other, mate, *doomed = [i for i in isl.members if i != old]
must("ip link add br1 type bridge; ip link set br1 up")
over = False


def host(k):
    for n in range(10**6):
        if over:
            return
        threading.Thread(
            target=isl.update,
            args=(k, "earth.", [f"busy{k}-{n}.earth. 60 IN A 192.0.2.7"]),
            kwargs={"timeout": 8},
            daemon=True,
        ).start()
        time.sleep(0.008)


for k in () if CONTROL else (old, mate):
    threading.Thread(target=host, args=(k,), daemon=True).start()
time.sleep(1)
sp.run(
    "ip -batch -",
    shell=True,
    check=True,
    text=True,
    input=f"link set v{old} master br1\nlink set v{mate} master br1\n",
)
time.sleep(1)
over = True
assert wait(lambda: any(isl.status(i).get("role") == "leader" for i in (other, *doomed)))
names = [f"saved{n}.earth." for n in range(5)]
body = "".join(
    json.dumps({"zone": "earth.", "add": [f"{name} 60 IN A 192.0.2.1"]}) + "\n" for name in names
).encode()
assert wait(lambda: isl.call(other, "/v1/updates", body)[0] == 200)
assert all(ask(address(other), name).answer for name in names)
isl.kill(mate, *doomed)
for i in (mate, *doomed):
    shutil.rmtree(isl.data(i))
isl.kill(old, other, how=signal.SIGTERM)
must(f"ip link set v{old} master br0")
position = {}
for i in (old, other):
    said = sh(f"{II} salvage earth/earth-{i}.toml")
    print("--", "old leader" if i == old else "other survivor", "\n" + said)
    held = re.search(r"up to position (\d+)(?:, of term (\d+))?", said)
    position[i] = int(held[2] or 0), int(held[1])
best = max(position, key=position.get)
assert "only member" in sh(f"{II} salvage earth/earth-{best}.toml --accept-loss")
isl.start(best)
assert wait(lambda: "Resumed" in isl.order(best, "resume --all"), 60) and wait(
    lambda: ask(address(best), "ns.earth.").answer
)
lost = [name for name in names if not ask(address(best), name).answer]
verdict(
    not lost,
    f"terms and positions: old leader {position[old]}, other {position[other]}; {len(lost)} of 5 acknowledged updates that a survivor held are lost",
)
