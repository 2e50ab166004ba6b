"""Input: A secondary's port is closed for some minutes, in which a zone changes twice. The second change comes after the
NOTIFY for the first has been tried nine times, and the secondary is back a few seconds later.
Fault: The second change inherits the first one's count of failures, so its NOTIFY is tried once. The secondary is never told,
and serves the old serial until its own REFRESH.
Right: Each change's NOTIFY is tried ten times, so the secondary hears of it.
Promise: X5. Cause: Agenda.add keeps the waiting slot's failures when a name is made due again, and Notifier.send gives up by that count.
With --control there is no first change. Run from the root of a checkout. Exits 1 while the fault is there."""
import sys
from lab import *
import socket

SPEED = 10  # the tries come 0, 1, 3, 7, 15, 31, 63, 123, 183 and 243 mission seconds after a change


def heard(secondary, seconds):
    secondary.settimeout(seconds)
    with suppress(TimeoutError):
        wire, gateway = secondary.recvfrom(4096)
        notify = dns.message.from_wire(wire)
        secondary.sendto(dns.message.make_response(notify).to_wire(), gateway)
        return notify.answer[0][0].serial


def listen(number):
    secondary = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
    secondary.bind(("127.0.0.1", number))
    return secondary


with scratch() as f:
    with lab_up(
        f, {"earth": island("earth.", [write_zone(f, "earth.")], nodes=1)}, speed=SPEED
    ) as lab:

        def change(host):
            return lab.post_edits(
                "earth",
                json.dumps({"zone": "earth.", "add": [f"{host}.earth. 300 IN A 10.0.0.1"]}).encode()
                + b"\n",
            )

        with listen(0) as secondary:
            number = secondary.getsockname()[1]
            order = f"{lab.nodes('earth')[0]['http']}/v1/admin/secondaries/add?address=127.0.0.1:{number}"
            need(
                http(order, b"", Authorization="Bearer " + lab.endpoints["token"])[0] == 200
                and heard(secondary, 10) == 1,
                "no verdict: no first NOTIFY",
            )
        if "--control" not in sys.argv:
            change("first")
        time.sleep(220 / SPEED)
        change("second")
        time.sleep(10 / SPEED)
        with listen(number) as secondary:
            told = heard(secondary, 300 / SPEED)
        print(
            f"back 10 s after the last change, the secondary {f'is told of serial {told}' if told else 'gets no NOTIFY in 300 s'}"
        )
        sys.exit(0 if told else 1)
