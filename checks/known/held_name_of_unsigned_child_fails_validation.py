"""Input: earth. is signed, and delegates lab.earth., which is not signed and has the same origin. Mars holds both name by
name, and its hosts ask a validating Unbound that is set up as the manual says. Mars preloads www.earth. and
www.lab.earth., both arrive, and then the link is lost.
Fault: The gateway answers www.lab.earth., but Unbound gives SERVFAIL for it until the link is back. To accept an unsigned
answer it needs the parent's proof that lab.earth. has no DS set. That did not come with the name, so its query is a miss.
Right: A name that is held resolves through the validator while the link is down, as it does from a whole replica.
Promises: P8; "Preloading" in docs/guide/existing-dns.md, and "Validating clients" in docs/reference/dns.md.
Cause: ReplyWriter.sendKeys sends the apex, and with it the cut in the zone above, only if the name's own zone is signed.
With --control, lab.earth. is signed too.
Run from the root of a checkout. Exits 1 while the fault is there."""

from reports_rig import *

NAMES, VALIDATOR = ["www.earth.", "www.lab.earth."], "127.0.8.1"
child = (sign if CONTROL else plain)("lab.earth.", "www A 192.0.2.2\n")
nodes = federation(
    {
        "lab.earth.": child,
        "earth.": sign("earth.", "www A 192.0.2.1\n" + cut("lab.earth.", CONTROL)),
    }
)
open("names.txt", "w").write("\n".join(NAMES) + "\n")
print(order("preload names.txt", "mars", MARS))
assert wait(lambda: all(addresses(MARS, name) for name in NAMES)), "the names never came"
time.sleep(5)
end(nodes["earth"])

unbound(VALIDATOR, MARS, "earth.")
assert outcome(VALIDATOR, NAMES[0]) == "NOERROR+ad", "the signed parent does not validate"
right = wait(lambda: addresses(VALIDATOR, NAMES[1]) == ["192.0.2.2"], 15)
print(sh(f"grep -m1 'validation failure' unbound-{VALIDATOR}.log"))
verdict(
    right,
    f"with the link down the gateway gives {addresses(MARS, NAMES[1])} for {NAMES[1]}, and Unbound {outcome(VALIDATOR, NAMES[1])}",
)
