"""Input: Tharsis owns tharsis.sol., under Earth's sol., and has not heard Earth's zone list. One of its three gateways has been upgraded
from 0.3. With the link up, a host asks that gateway for the DS set of tharsis.sol., and then misses a name of Luna's.
Fault: The first lookup gets a ticket, which the log answers at once by format 3's rule without asking Earth. The upgraded gateway reads it
by the new rule and finds a miss. So the ticket gives 503, and the host's inbox gives 503 too, with Luna's answer waiting behind it.
Right: The ticket has an answer, or there is no ticket, and the inbox gives Luna's answer.
Promises: B17, T3, R10.
Cause: Walk(used) takes the newest rules for clients while commands take format 3's, and InboxHolds waits for a name that nobody asks for.
Run from the root of a git checkout, from whose history it builds 0.3 (or set EARLIER to the launcher of that release).
With --control the DS set is not asked for. Exits 1 while the fault is there."""
import sys
import lab as harness
from lab import *
import dns.rcode

control = "--control" in sys.argv


def run(*words):
    done = subprocess.run(
        [harness.PRODUCT, *map(str, words)],
        stdin=subprocess.DEVNULL,
        capture_output=True,
        text=True,
        timeout=90,
    )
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


with scratch() as f:
    if "EARLIER" not in os.environ:
        subprocess.run(
            f"mkdir {f}/old && git archive 60910a2 | tar -xC {f}/old && {f}/old/bin/interisland --version",
            shell=True,
            check=True,
        )
    harness.PRODUCT = Path(os.environ.get("EARLIER", f / "old/bin/interisland"))
    parent = write_zone(
        f,
        "sol.",
        "tharsis NS ns.tharsis",
        "ns.tharsis A 192.0.2.53",
        "tharsis DS 12345 13 2 " + "ab" * 32,
    )
    islands = {
        "earth": island("sol.", [parent], nodes=1),
        "luna": island("luna.", [write_zone(f, "luna.")], nodes=1),
        "tharsis": island("tharsis.sol.", [write_zone(f, "tharsis.sol.")]),
    }
    with lab_up(
        f, islands, [contact("earth", "tharsis", 0.05), contact("luna", "tharsis", 0.05)]
    ) as lab:
        node = lab.nodes("tharsis")[2]
        harness.PRODUCT = PRODUCT
        lab.run("kill", "tharsis-3")
        lab.run("start", "tharsis-3")
        wait_for(lambda: status(node)["answering"], 60, "no verdict: the upgrade")
        time.sleep(2)

        def call(path):
            return http(node["http"] + path, Requester="a secret of this client")

        first = {} if control else call("/v1/lookup?name=tharsis.sol.&type=DS")[1]
        time.sleep(1)
        ticket = call("/v1/lookup?name=ns.luna.")[1]["ticket"]
        wait_for(lambda: call("/v1/tickets/" + ticket)[0] == 200, 30, "no verdict: Luna's answer")
        if "ticket" in first:
            print("the ticket for the DS set:", *call("/v1/tickets/" + first["ticket"]))
        end = time.monotonic() + 20
        while (page := call("/v1/inbox"))[0] != 200 and time.monotonic() < end:
            time.sleep(0.5)
        print("the inbox:", *page, alarms(node))
        need(
            page[0] == 200 and ticket in str(page[1]),
            f"with all links up, the inbox still gives {page[0]} 20 s after Luna's answer came",
        )
        print("the inbox gives Luna's answer")
