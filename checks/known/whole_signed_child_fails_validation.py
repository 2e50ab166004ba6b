"""Input: earth. and lab.earth. are both signed, with a DS set, and have one origin. Mars subscribes to `*.earth.`, so it
holds lab.earth. whole and earth. name by name. It also preloads www.lab.earth. Its hosts ask a validating Unbound that
is set up as the manual says. The link is lost before any of them has asked for a name of that zone.
Fault: The gateway answers every name of the zone, but Unbound gives SERVFAIL for all of them until the link is back. The
parent's keys and the DS set come with a name that is fetched on demand, but with neither a whole copy nor a preload in one.
So subscribing makes the island worse off than not subscribing.
Right: The zone's names validate while the link is down.
Promises: P8; "Validating clients" in docs/reference/dns.md, and "Preloading" in docs/guide/existing-dns.md.
Cause: Only ReplyWriter.sendKeys subscribes a cut in the zone above. Nothing does so for a signed zone that arrives by a feed.
With --control, Mars subscribes to nothing.
Run from the root of a checkout. Exits 1 while the fault is there."""

from reports_rig import *

NAME, VALIDATOR = "www.lab.earth.", "127.0.8.1"
child = sign("lab.earth.", "www A 192.0.2.2\n")
nodes = federation(
    {"lab.earth.": child, "earth.": sign("earth.", cut("lab.earth.", True))},
    {"mars": "" if CONTROL else "--replicate '*.earth.'"},
)
assert CONTROL or wait(
    lambda: re.search(r"^lab\.earth\. +1 ", order("status", "mars", MARS), re.M)
), "the zone never came"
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
