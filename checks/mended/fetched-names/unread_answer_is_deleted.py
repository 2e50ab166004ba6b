"""Input: A host at Mars misses www.earth., gets a ticket, and is switched off. The reply comes. After 40 days the host reads its inbox.
Fault: The inbox is empty and the ticket gives 404. Nothing tells the host that it had an answer, so it was answered no times.
Right: The inbox has that ticket exactly once. Its entry may lack the records, as the name may no longer be held, or may wait for them.
Promises: the brief's "An issued ticket is never lost ... It is answered exactly once per requester".
Cause: Tickets.expiresBefore counts 30 days from the answer, and nothing records whether anybody has read it.
With --control the host comes back after 20 days.
Run from the root of a checkout. Exits 1 while the fault is there."""
import sys

from lab import *  # first, since rig leaves the checkout's folder
import rig

AWAY_DAYS = 20 if "--control" in sys.argv else 40
with scratch() as f:
    islands = {
        "earth": island("earth.", [write_zone(f, "earth.", "www A 192.0.2.1")], nodes=1),
        "mars": island("mars.", [write_zone(f, "mars.")], nodes=1),
    }
    with lab_up(f, islands, [contact("earth", "mars", 1, end_s=100 * DAY)]) as lab:
        mars = lab.nodes("mars")[0]
        code, reply = http(f"{mars['http']}/v1/lookup?name=www.earth")
        assert code == 202, f"no ticket: {code} {reply}"
        ticket = reply["ticket"]
        # The status shows that it was answered, and does not read it.
        assert rig.wait(
            lambda: http(f"{mars['http']}/v1/status")[1]["tickets_open"] == 0, 60
        ), "never answered"
        time.sleep(2)
        for day in range(10, AWAY_DAYS + 1, 10):
            lab.run("skip", "--to", day * DAY)
            time.sleep(4)
        time.sleep(5)

        def inbox():
            return http(f"{mars['http']}/v1/inbox?after=0")

        rig.wait(lambda: inbox()[0] == 200, 60)
        code, page = inbox()
        listed = [each["ticket"] for each in page["answers"]] if code == 200 else []
        print(
            f"after {AWAY_DAYS} days the inbox gives {code} with {len(listed)} answer(s),"
            f" and the ticket gives {http(mars['http'] + '/v1/tickets/' + ticket)[0]}"
        )
        sys.exit(0 if listed == [ticket] else 1)
