"""Input: A zone moves from Earth to Luna, to Mars and to Titan. Mars subscribes to it, is cut off at first, and never adds it.
Fault: Mars's history has every serial, but its IXFR from the first serial gives the whole zone. It is a race, which shows in about half of the runs.
Right: The IXFR gives each serial.
Cause: Mars showed fetched names of the zone meanwhile, so its serials count as perhaps reused.
--control asks Mars for no name of the zone. Run from the root of a checkout. Exits 1 while the fault is there."""
from known_rig import *
import itertools

Z = "farm.earth."
names = ["earth", "luna", "mars", "titan"]
federation(
    {
        "earth": ({"earth.": "", Z: "www A 10.0.0.1"}, ""),
        "luna": ({"luna.": ""}, ""),
        "mars": ({"mars.": ""}, f"--replicate {Z}"),
        "titan": ({"titan.": ""}, ""),
    },
    list(itertools.combinations(names, 2)),
)
assert wait(lambda: serial(IPS["mars"], Z) == 1, 40)
n = 1


def edit2(at):
    global n
    for _ in (1, 2):
        n += 1
        update(at, Z, f"h{n}.{Z} 60 IN A 10.0.0.{n}")


def offer(g, t):
    give("earth", {g: [g + "."], t: [t + ".", Z]})
    assert wait(lambda: "zone-awaited" in alarms(t), 90), (t, alarms(t))


def add(g, t):
    open("m.zone", "w").write(do(g, f"zone export {Z}"))
    print(t, attempt(t, "zone add m.zone"))


cut("mars")
edit2("earth")
offer("earth", "luna")
add("earth", "luna")
edit2("luna")
give("earth", {"luna": ["luna."], "mars": ["mars.", Z]})
assert wait(lambda: "zone-moved" in alarms("luna"), 40)
stop("luna")
run("luna")
mend("mars")
assert wait(lambda: "zone-awaited" in alarms("mars"), 120)
stop("mars")
run("mars")
if not CONTROL:
    look("mars", "www." + Z)
offer("mars", "titan")
add("luna", "titan")
wait(lambda: "suffix-closed" not in alarms("titan"), 20)
edit2("titan")
wait(lambda: serial(IPS["mars"], Z) == n, 120)
steps = serials_after(IPS["mars"], Z, 1, keytext("mars"))
verdict(steps == list(range(2, n + 1)), f"Mars has {steps} of {n}, { {i:alarms(i) for i in IPS} }")
