"""Input: An island of three, all running, and a new gateway that runs too. The operator replaces a follower with it. 50 ms after the
order, the other follower's machine dies: it falls silent, and its connections close 3 s later. Three of the four gateways still run.
This is tried up to three times, as the death must fall between the removal's check and the removal.
Fault: The old member is removed first, so the leader is left alone of two. No gateway answers until the dead one is back.
Right: The island answers lookups and saves an update within 10 s of that. Or the order is refused, and the members stay as they were.
K66. Promises: R1, N11, N2.
With --control the order only adds the new gateway. Run from the root of a checkout. Exits 1 while the fault is there."""
import sys
from lab import *
import re
import threading

control = "--control" in sys.argv


def attempt(f):
    with lab_up(f, {"earth": island("earth.", [write_zone(f, "earth.")]) | {"spares": 1}}) as lab:
        lab.run("start", "earth-4")

        def status(node):
            return http(node["http"] + "/v1/status")[1]

        address = re.search(
            r'(?:earth-4"?|peer) = "([\d.]+:\d+)"', (lab.folder / "earth-4/node.toml").read_text()
        )[1]
        time.sleep(6)
        old, victim, leader = sorted(
            lab.nodes("earth")[:3], key=lambda node: status(node)["role"] == "leader"
        )
        change = {"add": {"name": "earth-4", "address": address}} | (
            {} if control else {"remove": old["name"]}
        )
        replies = []

        def post(body):
            with suppress(OSError):
                replies.append(
                    http(
                        leader["http"] + "/v1/admin/members",
                        json.dumps(body).encode(),
                        Authorization="Bearer " + lab.endpoints["token"],
                    )
                )

        post({"remove": "nobody"})  # refused; the next call is then taken at once
        threading.Thread(target=post, args=(change,), daemon=True).start()
        time.sleep(0.05)
        os.kill(victim["pid"], signal.SIGSTOP)
        time.sleep(3)
        lab.kill(victim)
        need(all(code != 400 for code, _ in replies), f"no verdict: {replies}")

        def works(node):
            with suppress(*NO_REPLY):
                update = lab.new_update("earth.")
                update.add("new", 300, "A", "10.0.0.1")
                return (
                    bool(values(lab.ask(node, "ns.earth.", timeout=1)))
                    and lab.send(node, update, 3) == 0
                )

        end, running = time.monotonic() + 10, [
            node for node in lab.nodes("earth") if node["name"] != victim["name"]
        ]
        while (
            not (working := [node["name"] for node in running if works(node)])
            and time.monotonic() < end
        ):
            time.sleep(0.2)
        print(
            f"{victim['name']} died during the change of {old['name']}; the order gave {replies[1:] or 'no reply yet'}"
        )
        return len(working)


for turn in range(1, 4):
    with scratch() as f:
        if not (working := attempt(f)):
            break
print(f"in try {turn}, {working} of 3 running gateways answer and save within 10 s of the death")
sys.exit(0 if working else 1)
