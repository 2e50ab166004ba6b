"""Input: A buoy has a direct link to its base of 2.4 kbit/s, which is open for 4 s in every 5, and a way by a relay that is always open and takes 4 s.
`check` passes the plan. A host on the buoy asks for a name of the base's. The request is a datagram of under 200 bytes, which takes under a second.
Fault: The ticket is never answered. Nothing ever leaves by the direct link, and nothing takes the relay, so no link is found silent either.
Right: The request and its reply cross, by the direct link or by the relay.
Promises: B17, F1 ("if some planned route works each way"), T28.
Cause: `Pacer.readyAt` lets a datagram leave only if one of 1,500 bytes would still fit the contact, whatever its real size. `Backlog.route` asks
`Routes` for the way of 0 bytes, so it chooses that contact again and again.
Run from the root of a checkout. Exits 1 while the fault is there. `--control` has the direct link open for 8 s in every 9."""

from link_rig import *

A, R, B, OPEN, PATIENCE = "127.43.1.1", "127.43.2.1", "127.43.9.1", 8 if CONTROL else 4, 130
base = Party("base", 1, [A], {"buoy": [B], "mast": [R]})
mast = Party("mast", 2, [R], {"base": [A], "buoy": [B]}, relay=True)
buoy = Party("buoy", 9, [B], {"base": [A], "mast": [R]})
federate(
    [base, mast, buoy],
    contact("base", "buoy", 0.05, 2400, lasts_s=OPEN, every_s=OPEN + 1)
    + contact("base", "mast", 2)
    + contact("mast", "buoy", 2),
)
say(sh(f"{II} check {buoy.config(B)}"))
say(*(option.to_text() for option in ask(B, "ns.base.").options))
began = time.monotonic()
answered = wait(lambda: time.sleep(0.5) or ask(B, "ns.base.").answer, PATIENCE)
say("alarms on the buoy:", buoy.alarms())
sent = {each["neighbour"]: each["sent_bytes"] for each in buoy.status(B)["post"]["neighbours"]}
verdict(
    answered,
    "the miss "
    + (
        f"took {time.monotonic() - began:.0f} s"
        if answered
        else f"was still pending after {PATIENCE} s"
    )
    + f"; bytes that the buoy has sent: {sent}",
)
