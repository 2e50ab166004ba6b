"""Input: Luna owns depot.earth., with an MX at its apex, and A and AAAA at www. The zone earth. has two records that it covers: a TXT at
depot and an old A at www.depot. Earth takes the suffix back, as the first step of moving the zone.
Fault: Until the zone is added at Earth, its hosts get NODATA from earth. for the MX and the AAAA, which exist before and after the move.
Right: Between the two origins a name gets its old answer or a ticket, and never a denial.
Promises: A8, B1. Cause: TableZones.holdsFor lets a name through to the zone above if that has any record there, whatever the type asked.
With --control earth. has neither record. Run from the root of a checkout. Exits 1 while the fault is there."""
import re
import sys
import lab as harness
from lab import *

control = "--control" in sys.argv


def attempt(*words):
    return subprocess.run(
        [harness.PRODUCT, *map(str, words)],
        stdin=subprocess.DEVNULL,
        capture_output=True,
        text=True,
        timeout=90,
    )


def run(*words):
    done = attempt(*words)
    need(done.returncode == 0, f"no verdict: {words[:2]} failed: {done.stderr.strip()}")
    return done.stdout


def order(at, *words):
    return run(*words, "--dir", lab.folder, "--island", at)


def status(node):
    return http(node["http"] + "/v1/status")[1]


def alarms(node):
    return sorted({each["kind"] for each in status(node)["alarms"]})


def shown(reply):
    return (
        dns.rcode.to_text(reply.rcode()),
        values(reply),
        stamps(reply),
        errors(reply),
    )


def start(name):
    lab.run("start", name + "-1")
    wait_for(lambda: status(lab.nodes(name)[0])["answering"], 40, f"no verdict: {name} answers")


QUESTIONS = ("depot.earth.", "MX"), ("www.depot.earth.", "AAAA")
with scratch() as f:
    covered = [] if control else ['depot TXT "run by Luna"', "www.depot A 10.9.9.9"]
    depot = write_zone(f, "depot.earth.", "@ MX 10 www", "www A 10.0.0.1", "www AAAA 2001:db8::1")
    islands = {
        "earth": island("earth.", [write_zone(f, "earth.", *covered)], nodes=1),
        "luna": island("luna.", [depot], nodes=1) | {"suffixes": ["luna.", "depot.earth."]},
    }
    with lab_up(f, islands, [contact("earth", "luna", 0.05)]) as lab:
        earth = lab.nodes("earth")[0]

        def answered():
            return all([values(lab.ask(earth, *each)) for each in QUESTIONS])

        wait_for(answered, 30, "no verdict: the records at Earth")
        (f / "party.toml").write_text(
            re.sub(
                r"suffixes = .*", 'suffixes = ["luna."]', order("earth", "party", "export", "luna")
            )
        )
        order("earth", "party", "add", f / "party.toml")
        time.sleep(3)
        replies = [lab.ask(earth, *each) for each in QUESTIONS]
        for question, reply in zip(QUESTIONS, replies):
            print(*question, *shown(reply))
        (f / "export.zone").write_text(order("luna", "zone", "export", "depot.earth."))
        order("earth", "zone", "add", f / "export.zone")
        wait_for(answered, 30, "no verdict: the records after the move")
        denied = sum(reply.rcode() in (0, 3) and not reply.answer for reply in replies)
        need(not denied, f"during the move Earth denied {denied} of 2 records that always existed")
        print("nothing was denied")
