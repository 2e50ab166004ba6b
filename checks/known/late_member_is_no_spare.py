"""Input: Three gateways. A and B are formed, are vouched for, start, and save an update. C's machine is ready later, and is formed as the
manual says. A dies, and then C starts for the first time. B never stops, and holds all that was saved.
Fault: B and C, two intact members of three, serve nothing until A returns. C's alarm allows `vouch` only if A has never run, and A has.
Right: "From then on a majority is enough" (docs/guide/deployment.md), as in 0.5.0.
Promises: N3, N11, A6.
Cause: FirstStart.isOver waits for every member, even where a peer that has had a leader accepts the folder.
--control leaves A running. Run from the root of a checkout. Exits 1 while the fault is there."""
from rig import *


def ip(n):
    return f"127.0.1.{n}"


init("earth", 1, ip(1), {"earth.": ""}, f"--host {ip(2)} --host {ip(3)}")
epoch = re.search(r"--epoch (\d+)", sh(f"{II} form earth/earth-1.toml"))[1]


def set_up(n):
    return bg(f"{II} form earth/earth-{n}.toml --epoch {epoch}", "form.log")


def run(n):
    return bg(f"{II} node earth/earth-{n}.toml", f"{n}.log")


control = "--control" in sys.argv
assert set_up(2).wait() == 0
must(f"{II} vouch earth/earth-2.toml")
a, b = run(1), run(2)
assert wait(lambda: serial(ip(2), "earth.") == 1, 60), sh("tail 2.log")
assert wait(
    lambda: "Saved 1"
    in order("update --zone earth. --add 'saved.earth. 300 IN A 10.0.0.1'", ip=ip(2))
)
assert set_up(3).wait() == 0
if not control:
    a.kill()
c = run(3)
served = wait(lambda: serial(ip(2), "earth.") == serial(ip(3), "earth.") == 2, 45)
print(sh("grep -h first-start 3.log | cut -c1-400"))
verdict(served, f"B and C give {[serial(ip(n), 'earth.') for n in (2, 3)]}")
