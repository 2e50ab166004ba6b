"""link_rig, in which each party is formed by 0.5.0, and then runs that or this checkout. With --old, all run 0.5.0 for good."""
import os
import sys

from releases_rig import release

if "EARLIER" not in os.environ:
    os.environ["EARLIER"] = release("185f5fcb") + "/bin/interisland"
import link_rig
import rig
from link_rig import *

NEW, OLD = II, os.environ["EARLIER"]
rig.II = link_rig.II = OLD
ALL_OLD = "--old" in sys.argv


def launch(*pairs):
    """Each is a party and its program. One that runs is killed first."""
    for party, program in pairs:
        halt(party)
        party.program = OLD if ALL_OLD else program
        for ip in party.ips:
            party.nodes[ip] = bg(
                f"{party.program} node {party.config(ip)}", f"{party.name}-{ip}.log"
            )
    for party, _ in pairs:
        least = "0.5" if party.program == OLD else "0.8"
        assert wait(
            lambda: all(party.status(ip)["version"] >= least for ip in party.ips) and party.is_up(),
            150,
        ), sh("tail -n 5 *.log")


def halt(party):
    for ip in party.running():
        party.kill(ip)


def folder(party):
    return os.path.join(
        party.name, re.search(r'(?m)^data\w* = "(.*)"', open(party.config(party.ips[0])).read())[1]
    )


def answered(party, name, patience):
    began = time.monotonic()
    return (
        round(time.monotonic() - began, 1)
        if wait(lambda: ask(party.ips[0], name).answer or time.sleep(0.3), patience)
        else None
    )


def cut(match=""):
    must(
        f"nft add table ip cut; nft add chain ip cut in '{{ type filter hook input priority 0; }}'; nft add rule ip cut in {match} udp dport 4556 drop"
    )


def mend():
    must("nft delete table ip cut")
