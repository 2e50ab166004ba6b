"""Input: A host at Tharsis misses an alias in Earth's shop.earth. that leads to a name of Luna's, and its ticket is answered. The link
to Luna then goes down, and Earth points the alias at another of Luna's names. It is a row of docs/reference/limits.md.
Fault: The answered ticket gives 200 `ok` with the alias alone and no address, for as long as the link is down.
Right: An answered ticket has an answer to its question.
Promises: T7, B17.
Cause: A ticket stores no answer. LookupRoutes.describe looks its name up afresh, and AnswerJson.aliases reports the cut chain as `ok`.
--control leaves the alias alone. Run from the root of a checkout. Exits 1 while the fault is there."""
import sys
from lab import *

with scratch() as f:
    islands = {
        "earth": island("earth.", [write_zone(f, "shop.earth.", "www CNAME a.luna.")], nodes=1),
        "tharsis": island("tharsis.", [], ["shop.earth."], nodes=1),
        "luna": island("luna.", [write_zone(f, "luna.", "a A 10.0.0.1", "b A 10.0.0.2")], nodes=1),
    }
    with lab_up(
        f, islands, [contact("earth", "tharsis", 0.1), contact("earth", "luna", 0.1)]
    ) as lab:

        def call(path):
            return http(lab.nodes("tharsis")[0]["http"] + path, Requester="a secret of this client")

        ticket = call("/v1/lookup?name=www.shop.earth")[1]["ticket"]
        wait_for(lambda: call("/v1/tickets/" + ticket)[0] == 200, 30, "the ticket's answer")
        lab.run("link", "down", "earth", "luna")
        if "--control" not in sys.argv:
            move = {
                "zone": "shop.earth.",
                "delete": ["www.shop.earth. 300 IN CNAME a.luna."],
                "add": ["www.shop.earth. 300 IN CNAME b.luna."],
            }
            lab.post_edits("earth", json.dumps(move).encode() + b"\n")
        time.sleep(5)
        code, reply = call("/v1/tickets/" + ticket)
        addresses = [record for record in reply.get("records", []) if record.split()[3] == "A"]
        print(f"the answered ticket gives {code} {reply['status']} with {len(addresses)} addresses")
        sys.exit(0 if addresses else 1)
