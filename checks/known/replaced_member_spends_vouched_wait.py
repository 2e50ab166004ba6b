"""Input: R dies, and is replaced by C. Later A and B acknowledge updates while C is down, and all stop. B is put back to an older copy, from after
the replacement, and vouched for. R's machine comes up again, and R and B run for ten seconds. Then C is started, and A 3.5 s after it.
Fault: B and C elect a leader before A has spoken, and deny the acknowledged name under an older serial.
Right: R is no voter, so B's wait begins when C makes a majority. It hears A, and is refilled.
K9. Promises: N4, B13; docs/design/cluster.md (a vouched node waits "up to 5 s from when a majority is running").
Cause: Participant.startUnlessAwaitingObjections takes the voters of any running peer, even a list that is older than the node's own.
--control leaves R down. Run from the root of a checkout. Exits 1 while the fault is there."""
import sys
from rig import *

A, B, R, C = 1, 2, 3, 4


def ip(n):
    return f"127.0.1.{n}"


init("earth", 1, ip(A), {"earth.": ""}, f"--host {ip(B)} --host {ip(R)}")


def data(n):
    return os.path.join(
        "earth", re.search(r'(?m)^data = "(.*)"', open(f"earth/earth-{n}.toml").read())[1]
    )


epoch = re.search(r"--epoch (\d+)", sh(f"{II} form earth/earth-1.toml"))[1]
for n in (B, R):
    sh(f"{II} form earth/earth-{n}.toml --epoch {epoch}")


def config(n):
    return pathlib.Path(f"earth/earth-{n}.toml")


def renamed(n):
    return config(n).read_text().replace("earth-3", "earth-4").replace(ip(R), ip(C))


config(C).write_text(renamed(R))
assert data(C) != data(R)
nodes = {}


def update(name):
    return "Saved 1" in order(f"update --zone earth. --add '{name}.earth. 300 IN A 10.0.0.1'")


def run(*which):
    nodes.update({n: bg(f"{II} node earth/earth-{n}.toml", f"{n}.log") for n in which})


def stop(*which):
    for n in which:
        nodes[n].kill(), nodes[n].wait()


def shown(n):
    try:
        return dns.rcode.to_text(ask(ip(n), "saved.earth.", timeout=1).rcode())
    except Exception:
        return "silent"


run(A, B, R)
assert wait(lambda: all(serial(ip(n), "earth.") == 1 for n in (A, B, R)), 60), sh("tail 1.log")
stop(R)
run(C)
time.sleep(3)
print(order(f"member replace earth-3 earth-4 {ip(C)}:7053"))
assert wait(lambda: update("first")) and wait(
    lambda: all(serial(ip(n), "earth.") == 2 for n in (A, B, C))
), sh("tail 4.log")
for n in (A, B):
    config(n).write_text(renamed(n))
time.sleep(2)
stop(C, B)
must(f"cp -a {data(B)} older")
run(B)
assert wait(lambda: update("saved"))
for number in range(4):
    assert wait(lambda: update(f"more{number}"))
    time.sleep(1)
print("acknowledged serial", serial(ip(A), "earth."))
stop(A, B)
must(f"rm -r {data(B)} && mv older {data(B)} && {II} vouch earth/earth-2.toml && rm ?.log")
run(B)
if "--control" not in sys.argv:
    run(R)
time.sleep(10)
run(C)
time.sleep(3.5)
run(A)
seen = set()
kept = wait(lambda: seen.add(shown(C)) or all(shown(n) == "NOERROR" for n in (A, B, C)), 20)
print(sh("grep 'untrusted-folder\\|leads' ?.log | sort -k1.7 | cut -c1-150 | head -n 8"))
verdict(
    kept and "NXDOMAIN" not in seen,
    f"C gave {sorted(seen)} for the acknowledged name, which ends as {[shown(n) for n in (A, B, C)]} at {[serial(ip(n), 'earth.') for n in (A, B, C)]}",
)
