"""HTTP clients at Tharsis: misses, tickets, inboxes and plain lookups; and everyone's status."""

from collections import deque
from functools import partial

from checker.lookups import held_question
from checker.record import Event, Events
from checker.site import Site, Web, every, run_threads
from checker.workload import ON_DEMAND

# The requester of the UDP lookups sends no secret, and is known by its address.
BY_ADDRESS = ""

# This inbox is read only at the end, for its size.
OF_LARGE_NAMES = "secret-of-large-names"


def requesters(site: Site) -> list[str]:
    return [BY_ADDRESS, *(f"secret-of-{node}" for node in site.of("tharsis"))]


def run(site: Site) -> None:
    events = site.events("requests")
    recent: deque[Event] = deque(maxlen=100)
    jobs = [partial(miss, site, events, node, recent) for node in site.of("tharsis")]
    jobs += [partial(browse, site, events, node, recent) for node in site.nodes]
    jobs += [partial(follow_inbox, site, events, each) for each in requesters(site)]
    run_threads(jobs)


def look_up(web: Web, events: Events, node: str, name: str, kind: str, requester: str) -> Event:
    call = web.call(node, f"/v1/lookup?name={name}&type={kind}", requester)
    call.update(name=name, type=kind, requester=requester)
    events.add("lookup", **call)
    return call


def miss(site: Site, events: Events, node: str, recent: deque[Event]) -> None:
    """Asks for names that nobody else does, so that each reply needs a new commit."""
    web = Web(site)
    for count in every(0.04 * site.slowness, site.stop_asking):
        name = f"new{count}-{node}.{ON_DEMAND}"
        call = look_up(web, events, node, name, "A", f"secret-of-{node}")
        if call["code"] == 202:
            recent.append(call)


def browse(site: Site, events: Events, node: str, recent: deque[Event]) -> None:
    """Looks up held names, and takes other nodes' tickets and questions to this one."""
    web, chance = Web(site), site.random(f"browse {node}")
    for count in every(0.05 * site.slowness, site.stop_asking):
        look_up(web, events, node, *held_question(site.workload, chance), BY_ADDRESS)
        if count % 5 == 0:
            events.add("status", **web.call(node, "/v1/status"))
        if recent and node in site.of("tharsis"):
            earlier = recent[-1 if count % 2 else chance.randrange(len(recent))]
            ticket, name = earlier["reply"]["ticket"], earlier["name"]
            events.add(
                "ticket", ticket=ticket, name=name, **web.call(node, f"/v1/tickets/{ticket}")
            )
            look_up(web, events, node, name, "A", earlier["requester"])


def read_page(
    web: Web, events: Events, node: str, requester: str, after: int, **more: bool
) -> list[Event] | None:
    call = web.call(node, f"/v1/inbox?after={after}", requester)
    events.add("inbox", requester=requester, after=after, **call, **more)
    return call["reply"].get("answers")


def follow_inbox(site: Site, events: Events, requester: str) -> None:
    """Each read goes to another node, and overlaps the one before."""
    web, nodes, last = Web(site, 1), site.of("tharsis"), 0
    for count in every(0.2 * site.slowness, site.stop_asking):
        if page := read_page(web, events, nodes[count % len(nodes)], requester, max(0, last - 2)):
            last = page[-1]["seq"]


def read_all(site: Site) -> None:
    """Every inbox from its start, and the status, on every node."""
    web, events = Web(site), site.events("last-requests")
    for node in site.founders("tharsis"):
        for requester in (*requesters(site), OF_LARGE_NAMES):
            after = 0
            while page := read_page(web, events, node, requester, after, final=True):
                after = page[-1]["seq"]
    for node in site.members:
        events.add("status", final=True, **web.call(node, "/v1/status"))
