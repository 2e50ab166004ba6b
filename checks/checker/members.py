"""Changes of members under load. Each round ends with the island's founders as its members."""

import json
import threading
import time
from functools import partial

from checker.faults import RECOVERY_S, Faults
from checker.site import Web
from harness.machine import await_true

# A removed node is left running and asked, and a new one has time to take its share of the load.
DWELL_S = 4

ORDER_S = 40


class Members:
    def __init__(self, faults: Faults) -> None:
        self.faults, self.site = faults, faults.site

    def change_all(self) -> None:
        for island in ("tharsis", "earth"):
            founders = self.site.founders(island)
            first, second = (node for node in self.site.of(island) if node not in founders)
            leader = self.faults.leader(island)
            other = self.faults.chance.choice([node for node in founders if node != leader])
            self._change(island, "member-add", joins=first)
            self._change(island, "member-remove", leaves=leader)
            self._change(island, "member-replace", second, other, struck=True)
            self._change(island, "member-replace", leader, first)
            self._change(island, "member-replace", other, second, struck=True)

    def _change(
        self, island: str, kind: str, joins: str = "", leaves: str = "", struck: bool = False
    ) -> None:
        """With `struck`, the leader is killed while the order is under way."""
        faults = self.faults
        with faults.fault(kind, *self.site.founders(island)):
            if joins:
                faults.start(joins)
                await_true(f"{joins} to run", lambda: "node" in faults.status(joins), RECOVERY_S)
            staying = [n for n in faults.members if n in self.site.of(island) and n != leaves]
            order = partial(self._order_the_rest, faults.chance.choice(staying), joins, leaves)
            if struck:
                leader, ordering = faults.leader(island), threading.Thread(target=order)
                ordering.start()
                time.sleep(faults.chance.uniform(0, 0.5))
                with faults.dead(leader):
                    ordering.join()
            await_true(f"{kind} {leaves} {joins} to take effect", order, RECOVERY_S)
            faults.members = sorted({*faults.members, joins} - {leaves, ""})
        time.sleep(DWELL_S)
        if leaves:
            faults.stop(leaves)
            faults.replace_data(leaves, None)

    def _order_the_rest(self, node: str, joins: str, leaves: str) -> bool:
        """Whether the node lists the change as made. A kill may leave a replacement half done."""
        web, order = Web(self.site, ORDER_S), {}
        status = web.call(node, "/v1/status")["reply"]
        if not status.get("answering"):
            return False
        voters = {voter["name"] for voter in status["cluster"]["voters"]}
        if leaves in voters:
            order["remove"] = leaves
        if joins and joins not in voters:
            order["add"] = {"name": joins, "address": self.faults.process(joins)["peer"]}
        if order:
            call = web.call(node, "/v1/admin/members", body=json.dumps(order).encode())
            self.site.events("orders").add("order", order=order, **call)
        return not order
