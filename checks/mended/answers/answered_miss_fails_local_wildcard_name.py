"""Input: A site is 50 ms from Earth and holds misses until the reply comes. It has a proxy under *.proxy.mars. A host looks up
  www.earth., which is fetched and answered at its first try. Ten seconds later it looks up www.earth.proxy.mars. Nothing fails.
Fault: The local name gets SERVFAIL.
Right: It gets its address. limits.md and hosts.md admit SERVFAIL only after the shorter name "has failed".
Promises: B1, local names resolve; SL1.
Cause: QueryProcessor.respond now arms the guard at every miss, and Misses.send disarms it only for NXDOMAIN, not for an answer.
With --control the host asks for another name first. Run from the root of a checkout. Exits 1 while the fault is there."""
from hubs_rig import *

islands(
    {
        "earth": ({"earth.": "www A 192.0.2.1\nother A 192.0.2.1\nwarm A 192.0.2.2"}, ""),
        "mars": ({"mars.": "*.proxy A 10.0.0.9"}, ""),
    },
    [("earth", "mars", 0.05)],
    {"mars": "wait_for_reply_s = 4"},
)
assert has("mars", "warm.earth.", "192.0.2.2")
time.sleep(3)
first = Seen(ask(IPS["mars"], "other.earth." if CONTROL else "www.earth."))
assert first.values == ["192.0.2.1"], first
time.sleep(10)
seen = look("mars", "www.earth.proxy.mars.")
verdict(
    seen.values == ["10.0.0.9"],
    f"the first lookup gave {first}; 10 s later www.earth.proxy.mars. gave {seen}",
)
