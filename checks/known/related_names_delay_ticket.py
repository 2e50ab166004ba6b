"""Input: a ship on an idle link of 16 kbit/s and 0.3 s, with the default related_names. A host asks for the PTR set of
_ipp._tcp.earth., which lists 60 printers. Each printer has an SRV record and 800 bytes of TXT.
Fault: the ticket is expected in about 2 s and answered after 30, since its answer is in one message with all 60 printers.
With related_names = 0 it takes about a second. Up to 256 KiB may go along, which is two minutes on this link.
Right: the ticket is answered about as soon as without related names (within 8 s here), and those follow.
Cause (by reading): ReplyWriter.serve calls bringRelated before the reply is sent, and sendAlong adds names to it until it has
2 * MAX_BYTES, whatever room the link has. A message is read only once it is whole.
Exits 1 while the fault is there. With --control the ship has related_names = 0."""
from hubs_rig import *
import random
import string

draw = random.Random(1)


def strings():
    return " ".join(
        '"' + "".join(draw.choices(string.ascii_letters + string.digits, k=200)) + '"'
        for _ in range(4)
    )


printers = "".join(
    f"_ipp._tcp PTR p{i}._ipp._tcp\np{i}._ipp._tcp SRV 0 0 631 www\np{i}._ipp._tcp TXT {strings()}\n"
    for i in range(60)
)
islands(
    {"earth": ({"earth.": "www A 192.0.2.1\n" + printers}, ""), "ship": ({"ship.": ""}, "")},
    [("earth", "ship", 0.3, 16000)],
    {"ship": "related_names = 0" if CONTROL else ""},
)
assert has("ship", "www.earth.", "192.0.2.1"), "the link does not work"
time.sleep(5)

begun = time.monotonic()
ticket = get("ship", "/v1/lookup?name=_ipp._tcp.earth.&type=PTR")
assert ticket["status"] == "pending", ticket
wait(lambda: get("ship", f"/v1/tickets/{ticket['ticket']}")["status"] == "ok", 100)
took = time.monotonic() - begun
verdict(took < 8, f"the ticket took {took:.1f} s")
