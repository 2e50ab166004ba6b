"""Input: An island of three follows shop.earth. at BIND, which sends NOTIFY to one gateway, as the guide allows. That gateway leads. It is paused for 3 s, and the others elect a leader.
  During the pause a name is added at BIND. The gateway wakes, and acknowledges the NOTIFY.
Fault: It still takes itself for the leader, so it puts the check on its own agenda and tells nobody. A moment later it learns of the election, and clears that agenda.
  The name is denied, as fresh and with no alarm, until the zone's REFRESH: here an hour, and at most a quarter of the staleness bound.
Right: A NOTIFY that was acknowledged leads to a check, so the name resolves within seconds. The script allows 10, and tries up to eight pauses.
Promises: docs/guide/existing-dns.md, "The leader checks the SOA on NOTIFY" and "send NOTIFY to one or more of them"; N1.
Cause: Refresher.take goes by `leadingSince`, and Refresher.tick drops the agendas without passing on what NOTIFY had made due.
Run from the root of a checkout. Exits 1 while the fault is there. With `--control` the paused and notified gateway is a follower."""
import sys

from clients_rig import *

PRIMARY = "127.0.9.53"
tools("named")
nodes = three({"earth.": ""})
open("shop.zone", "w").write(HEAD.format("shop.earth.", 1))


def zone(notified):
    return (
        f'zone "shop.earth" {{ type primary; file "shop.zone"; allow-update {{ any; }}; allow-transfer {{ any; }};\n'
        f"  notify explicit; notify-delay 0; notify-source {PRIMARY}; also-notify {{ {notified}; }}; }};"
    )


bind = named(PRIMARY, zone(GATEWAYS[0]))
assert wait(lambda: serial(PRIMARY, "shop.earth.") == 1), "BIND did not start"
order(f"primary add shop.earth. {PRIMARY}")
assert wait(lambda: serial(EARTH, "shop.earth.") == 1), "the zone was not copied"


def add(name):
    update = dns.update.UpdateMessage("shop.earth.")
    update.add(name, 300, "A", "10.0.0.1")
    assert dns.query.tcp(update, PRIMARY, 5).rcode() == 0


for turn in range(1, 9):
    paused = (leader() + ("--control" in sys.argv)) % 3
    config = open("named.conf").read()
    open("named.conf", "w").write(
        re.sub(r"also-notify \{ [^;]+;", f"also-notify {{ {GATEWAYS[paused]};", config)
    )
    bind.send_signal(signal.SIGHUP)
    time.sleep(1.5)
    add(f"before{turn}")
    assert wait(
        lambda: ask(EARTH, f"before{turn}.shop.earth.").answer, 15
    ), "NOTIFY does not work even without a pause"

    nodes[paused].send_signal(signal.SIGSTOP)
    time.sleep(2.5)
    add(f"new{turn}")
    time.sleep(0.5)
    nodes[paused].send_signal(signal.SIGCONT)
    if not wait(lambda: ask(EARTH, f"new{turn}.shop.earth.").answer, 10):
        time.sleep(15)
        reply = ask(EARTH, f"new{turn}.shop.earth.")
        print(order("primary list"), sh("grep -i notify named.log | tail -n 3"), sep="\n")
        verdict(
            reply.answer,
            f"25 s after pause {turn} the name gets {dns.rcode.to_text(reply.rcode())}: "
            f"serial {serial(EARTH, 'shop.earth.')} here, {serial(PRIMARY, 'shop.earth.')} at the primary",
        )
verdict(True, "each of 8 names was served within 10 s of the pause")
