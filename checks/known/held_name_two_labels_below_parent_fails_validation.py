"""Input: earth. and lab.north.earth. are both signed, with a DS set, and have one origin. There is no zone north.earth.:
that name has no records. Mars holds both zones name by name, and its hosts ask a validating Unbound that is set up as the
manual says. Mars preloads www.lab.north.earth., it arrives, and then the link is lost.
Fault: The gateway answers the name, but Unbound gives SERVFAIL for it until the link is back. It asks for the DS set at
each label between its trust anchor and the signer, and north.earth. did not come with the name, so that query is a miss.
Right: A name that is held validates while the link is down, as it does from a whole replica.
Promises: P8; "Names of signed zones" in docs/reference/misses.md, by which only another origin's keys cost a round trip.
Cause: ReplyWriter.sendKeys subscribes each zone's apex, but not the names between a cut and the apex above it.
With --control, the child is lab.earth.
Run from the root of a checkout. Exits 1 while the fault is there."""

from reports_rig import *

CHILD, VALIDATOR = "lab.earth." if CONTROL else "lab.north.earth.", "127.0.8.1"
NAME = "www." + CHILD
child = sign(CHILD, "www A 192.0.2.2\n")
nodes = federation({CHILD: child, "earth.": sign("earth.", cut(CHILD, True))})
open("names.txt", "w").write(NAME + "\n")
print(order("preload names.txt", "mars", MARS))
assert wait(lambda: addresses(MARS, NAME)), "the name never came"
time.sleep(5)
end(nodes["earth"])

unbound(VALIDATOR, MARS, "earth.")
right = wait(lambda: outcome(VALIDATOR, NAME) == "NOERROR+ad", 15)
print(sh(f"grep -m1 'validation failure' unbound-{VALIDATOR}.log"))
verdict(
    right,
    f"with the link down the gateway gives {addresses(MARS, NAME)} for {NAME}, and Unbound {outcome(VALIDATOR, NAME)}",
)
