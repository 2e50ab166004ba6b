#!/usr/bin/python3
"""Forges faults into a clean record of rich.py, one at a time, and requires its judge to name each. Usage: rich_forge.py RECORD
The record must be of a run with `--faults hide,hub,mail`."""
import sys

import rich_judge
import rich_model as M


def replies(events):
    for e in events["dns"][len(events["dns"]) // 2 :]:
        for n, entry in enumerate(e["batch"]):
            flags, sections = M.parse(entry[6])
            yield e["batch"], n, entry, flags, sections


def rewrite(wanted, change):
    def forge(events):
        for batch, n, entry, flags, sections in replies(events):
            if wanted(flags, *sections):
                sections = change(*sections)
                body = b"".join(
                    M.wire(o)
                    + k.to_bytes(2, "big")
                    + b"\0\1"
                    + t.to_bytes(4, "big")
                    + len(d).to_bytes(2, "big")
                    + d
                    for s in sections
                    for o, k, t, d in s
                )
                question = entry[6][12 : M.read_name(entry[6], 12)[1] + 4]
                batch[n] = (
                    *entry[:6],
                    entry[6][:6]
                    + b"".join(len(s).to_bytes(2, "big") for s in sections)
                    + question
                    + body,
                )
                return

    return forge


def has(records, kind):
    return any(r[1] == kind for r in records)


def without(records, kind):
    return [r for r in records if r[1] != kind]


def older(events):
    old = next(entry for entry in events["dns"][0]["batch"] if not entry[6][3] & 15)
    events["dns"][-1]["batch"].append(
        (*old[:3], events["begin"][0]["end"], events["begin"][0]["end"] + 1, *old[5:])
    )


def lose_ticket(events):
    ticket = next(e["reply"]["ticket"] for e in events["ask"] if e["status"] == 202)
    for e in events["inbox"]:
        for entry in e["reply"].get("answers", []):
            entry["ticket"] = "0" * 32 if entry["ticket"] == ticket else entry["ticket"]


def reopen(events):
    e = next(e for e in events["fetch"] if e["status"] == 200)
    events["fetch"].append(e | {"status": 202, "sent": e["got"] + 1})


def skip(events):
    e = next(e for e in events["transfer"] if sum(r[1] == M.SOA for r in e["records"]) > 2)
    del e["records"][next(n for n, r in enumerate(e["records"]) if r[1] == M.TXT)]


def no_hub(events):
    events["span"] = [e for e in events["span"] if e["what"] != "hub"]


def change(kind, holds, **fields):
    def forge(events):
        next(e for e in events[kind] if holds(e)).update(fields)

    return forge


def miss_beside_hide(name):
    """Mars has caught up by the end, and a name that exists may never miss."""

    def forge(events):
        hide = [e for e in events["span"] if e["what"] == "hide"][-1]
        sent = hide["from"] if name == "s0.earth." else events["settle"][-1]["at"]
        answer = next(
            e
            for e in events["ask"]
            if e["status"] == 200 and e["final"] and e["name"] == "d.a.a.a.earth."
        )
        ticket = {"status": 202, "type": M.CNAME, "reply": {"ticket": "0" * 32}, "name": name}
        events["ask"].append(answer | ticket | {"node": "mars-1", "sent": sent, "got": sent + 1})

    return forge


FORGERIES = {
    "a forbidden update that is saved": (
        "what it may not",
        change("overstep", lambda e: e["code"] == 5, code=0),
    ),
    "a forbidden update that is refused and applied": (
        "what it may not",
        change("overstep", lambda e: e["code"] == 403, found=(0, "")),
    ),
    "a limited key that is refused its own names": (
        "sound update is refused",
        change("update", lambda e: e["limited"], rcode=5, reply=b""),
    ),
    "a silent hub": (
        "leaves a miss unanswered",
        change("span", lambda e: e["what"] == "hub", answered=False),
    ),
    "a hub that is never asked": ("the harness failed", no_hub),
    "no related name": (
        "does not bring",
        change("span", lambda e: e["what"] == "mail" and e["missed"], lacking=["mx."]),
    ),
    "a name that exists misses in a hide": ("held name misses", miss_beside_hide("s0.earth.")),
    "a denial misses after catching up": ("held name misses", miss_beside_hide("d.a.a.a.earth.")),
    "a wrong address": (
        "not its serial's",
        rewrite(
            lambda f, a, b, c: has(a, M.A),
            lambda a, b, c: ([(*r[:3], b"\1\2\3\4") if r[1] == M.A else r for r in a], b, c),
        ),
    ),
    "no DNAME": (
        "not its serial's",
        rewrite(lambda f, a, b, c: has(a, M.DNAME), lambda a, b, c: (without(a, M.DNAME), b, c)),
    ),
    "no signature": (
        "not its serial's",
        rewrite(lambda f, a, b, c: has(a, M.RRSIG), lambda a, b, c: (without(a, M.RRSIG), b, c)),
    ),
    "no NSEC3": (
        "is lacking",
        rewrite(lambda f, a, b, c: has(b, M.NSEC3), lambda a, b, c: (a, without(b, M.NSEC3), c)),
    ),
    "no servers": (
        "is lacking",
        rewrite(lambda f, a, b, c: has(b, M.NS), lambda a, b, c: (a, without(b, M.NS), c)),
    ),
    "alien glue": (
        "another serial",
        rewrite(
            lambda f, a, b, c: has(b, M.NS),
            lambda a, b, c: (a, b, [("a.a.earth.", M.A, 1, b"\1\2\3\4"), *c]),
        ),
    ),
    "no SOA": (
        "states no zone",
        rewrite(lambda f, a, b, c: has(a, M.A), lambda a, b, c: (a, b, without(c, M.SOA))),
    ),
    "an older serial": ("an older serial", older),
    "a lost ticket": ("never reached its inbox", lose_ticket),
    "a ticket that opens again": ("pending again", reopen),
    "a short step": ("not the transaction sent", skip),
}

if __name__ == "__main__":
    missed = 0
    for name, (rule, forge) in FORGERIES.items():
        caught = any(rule in each for _, each in rich_judge.Judge(sys.argv[1], forge).found)
        missed += not caught
        print("caught" if caught else "MISSED", name, flush=True)
    sys.exit(int(missed > 0))
