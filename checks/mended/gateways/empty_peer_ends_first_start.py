"""Input: As formed_again_member_outvotes_saved_update: B and C save an update before A has run, and B's whole machine is lost and
formed again. This time C starts once without its data disk, so on an empty folder. Later it starts with the disk.
Fault: A and B show serial 1 after serial 2, and deny the saved name. Nobody has vouched for the new folder, and the clocks are right.
Right: They wait, as they do while C is down. docs/design/cluster.md says that such a loss also needs `vouch`.
Promises: B12, B13, N4.
Cause: Peers.knowsNoOtherFolder counts an empty member as heard.
--control leaves C down meanwhile. Run from the root of a checkout. Exits 1 while the fault is there."""
from rig import *


def ip(n):
    return f"127.0.1.{n}"


init("earth", 1, ip(1), {"earth.": ""}, f"--host {ip(2)} --host {ip(3)}")
epoch = re.search(r"--epoch (\d+)", sh(f"{II} form earth/earth-1.toml"))[1]


def set_up(n):
    return bg(f"{II} form earth/earth-{n}.toml --epoch {epoch} --new", "form.log")


def run(n):
    return bg(f"{II} node earth/earth-{n}.toml", f"{n}.log")


def stop(node):
    return (node.kill(), node.wait())


def data(n):
    return os.path.join(
        "earth", re.search(r'(?m)^data = "(.*)"', open(f"earth/earth-{n}.toml").read())[1]
    )


assert not any([p.wait() for p in [set_up(2), set_up(3)]])
for n in 2, 3:
    must(f"{II} vouch earth/earth-{n}.toml")
b, c = run(2), run(3)
assert wait(lambda: serial(ip(2), "earth.") == 1, 60), sh("tail 2.log")
assert wait(
    lambda: "Saved 1"
    in order("update --zone earth. --add 'saved.earth. 300 IN A 10.0.0.1'", ip=ip(2))
)
time.sleep(3)
stop(b), stop(c)
shutil.rmtree(data(2)), os.remove("earth/earth-2.epoch")
assert set_up(2).wait() == 0, sh("cat form.log")
must(f"mount -t tmpfs none {data(3)}")
a, b = run(1), run(2)
c = c if "--control" in sys.argv else run(3)
older = wait(lambda: serial(ip(1), "earth.") == 1, 30)
without = serial(ip(1), "earth.")
stop(c)
must(f"umount {data(3)}")
c = run(3)
kept = wait(lambda: all(serial(ip(n), "earth.") == 2 for n in (1, 2, 3)), 35)
print(sh("grep -h WARN 1.log 2.log 3.log | cut -c1-220 | tail -n 6"))
verdict(
    kept and not older,
    f"after serial 2, A gives {without}; with C's disk back: {[serial(ip(n), 'earth.') for n in (1, 2, 3)]}",
)
