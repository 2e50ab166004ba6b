"""Input: Earth has a root zone from a file, and a zone earth. that delegates corp.earth. A host at Tharsis misses
www.corp.earth. and gets its referral. The name is later let go (here by `names drop`, else after 45 idle days), and a
host asks for it again. The link has no loss and a round trip of 0.2 s.
Fault: No reply ever counts as the answer to the first request, so the name stays outstanding for good. The second miss
sends no request, and its ticket stays pending for ever, as will every later one. In ReplyWriter.subscribe, earth. leaves
the answer to the root zone, which Homes.resolving takes for a resolver's, and shownSooner makes the root a mere companion.
Right: The second ticket is answered, as the first was.
Promise: B6, B17 and T3 (a ticket is answered after the reply).
--control leaves out the root zone. Run from the root of a checkout. Exits 1 while the fault is there."""
import sys
from lab import *

with scratch() as f:
    zones = [write_zone(f, "earth.", "corp NS ns.elsewhere.example.", "www A 10.0.0.1")]
    (f / "root.zone").write_text(
        "$ORIGIN .\n$TTL 300\n. SOA ns.earth. admin.earth. 1 3600 600 2419200 300\n. NS ns.earth.\n"
        "earth. NS ns.earth.\nns.earth. A 192.0.2.53\n"
    )
    zones += [] if "--control" in sys.argv else [str(f / "root.zone")]
    with lab_up(
        f,
        {"earth": island(".", zones, nodes=1), "tharsis": island("tharsis.", [], nodes=1)},
        [contact("earth", "tharsis", 0.1)],
    ) as lab:
        url = lab.nodes("tharsis")[0]["http"]

        def look(name):
            return http(f"{url}/v1/lookup?name={name}")

        wait_for(lambda: look("www.earth")[0] == 200, 30, "no verdict: a first name")
        wait_for(
            lambda: look("www.corp.earth")[1]["status"] == "referral",
            30,
            "no verdict: the referral",
        )
        code, reply = http(
            url + "/v1/admin/names/drop?under=corp.earth.",
            b"",
            Authorization="Bearer " + lab.endpoints["token"],
        )
        need(code == 200, f"no verdict: {reply}")
        wait_for(lambda: look("www.corp.earth")[0] == 202, 30, "no verdict: the drop")
        for second in (60, DAY, 10 * DAY, 29 * DAY):
            lab.run("skip", "--to", second)
            time.sleep(5)
        other = wait_for(lambda: look("other.earth")[0] == 200, 30, "no verdict: another miss")
        code, reply = look("www.corp.earth")
        print(reply, http(url + "/v1/status")[1]["alarms"])
        print(
            f"on day 29 another miss is answered in {other:.1f} s, and the delegated name gives {code}"
        )
        sys.exit(0 if code == 200 else 1)
