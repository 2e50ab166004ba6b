#!/usr/bin/python3
"""Forges faults into a record, one at a time, and requires the judge to name each. Usage: forge.py RECORD
The record must be one that the judge passes, of a run with a link fault and --confirms 0."""
import multiprocessing
import sys

import judge
from judge import REPLY, S


def pick(j, kind, holds, place=0.5):
    fitting = [e for e in j.events[kind] if holds(e)]
    return fitting[int(place * (len(fitting) - 1))]


def udp(j, holds, change):
    """Rewrites one reply from the middle of the record."""
    replies = j.replies["mars"] = bytearray(j.replies["mars"])
    for at in range(len(replies) // REPLY.size // 2 * REPLY.size, len(replies), REPLY.size):
        reply = list(REPLY.unpack_from(replies, at))
        if reply[6] == 0 and holds(j.questions[reply[2]][0]):
            change(reply)
            return REPLY.pack_into(replies, at, *reply)


def answered(e, name=""):
    return (
        e["status"] == 200
        and e["node"].startswith("mars")
        and e["name"].endswith(name)
        and e["reply"]["records"]
        and not e["final"]
    )


def saved(e):
    return e["outcome"] == "saved" and e["zone"] == "mars."


def final_inbox(j):
    return pick(
        j,
        "inbox",
        lambda e: e["sent"] > j.events["over"][0]["at"]
        and e["who"].startswith("127.")
        and len(e["reply"].get("answers", [])) > 3,
    )["reply"]["answers"]


def wrong_record(j):
    udp(j, lambda name: name.startswith("n"), lambda reply: reply.__setitem__(3, reply[3] ^ 1))


def no_serial(j):
    udp(j, lambda name: name.startswith("s7."), lambda reply: reply.__setitem__(4, bytes(48)))


def older_serial(j):
    udp(
        j,
        lambda name: name.endswith(".mars.") and name[0] == "m",
        lambda reply: reply.__setitem__(slice(0, 2), [reply[0] + S, reply[1] + S]),
    )


def half_a_transaction(j):
    pick(j, "update", saved)["add"].append(["n0.mars.", "A", "192.0.2.99"])


def lost_update(j):
    j.events["update"].append(pick(j, "update", saved) | {"mark": '"never applied"'})


def repeated_update(j):
    """A later step sets an earlier update's mark again."""
    e = pick(j, "update", saved, 0.25)
    later = pick(j, "update", lambda each: saved(each) and each["mark"][1] == e["mark"][1])
    for transfer in j.events["ixfr"]:
        for *_, new in transfer["steps"]:
            for record in new[0]:
                if record == later["add"][0]:
                    record[2] = e["mark"]


def refused_and_applied(j):
    pick(j, "update", saved)["outcome"] = "refused"


def skipped_serial(j):
    del pick(
        j,
        "ixfr",
        lambda e: e["node"].startswith("luna") and e["zone"] == "mars." and len(e["steps"]) > 2,
    )["steps"][1]


def forked_copy(j):
    pick(j, "axfr", lambda e: e["final"] and e["node"] == "mars-2")["records"][1] += 1


def parent_denies(j):
    e, parent = pick(j, "ask", lambda e: answered(e, ".flip.earth.")), pick(
        j, "ask", lambda e: answered(e) and e["reply"]["zone"] == "earth.", 1
    )
    e["reply"] |= {"status": "nxdomain", "records": [], "zones": parent["reply"]["zones"][:1]}


def old_and_not_marked(j):
    e = pick(j, "ask", lambda e: answered(e, ".earth.") and not e["reply"]["stale"], 0)
    e["sent"], e["got"] = e["sent"] + 30 * S, e["got"] + 30 * S


def stale_with_long_ttl(j):
    udp(
        j,
        lambda name: name.endswith("3.earth."),
        lambda reply: reply.__setitem__(slice(5, 8), [300, 0, 3]),
    )


def unknown_ticket(j):
    pick(j, "fetch", lambda e: e["status"] == 202)["status"] = 404


def lost_answer(j):
    final_inbox(j).pop()


def answered_twice(j):
    answers = final_inbox(j)
    answers.append(answers[0] | {"seq": answers[-1]["seq"] + 1})


def gap_in_inbox(j):
    final_inbox(j)[-1]["seq"] += 1


def reopened_ticket(j):
    e = pick(j, "fetch", lambda e: e["status"] == 200)
    j.events["fetch"].append(e | {"status": 202, "sent": e["got"] + S, "got": e["got"] + 2 * S})


def request_for_each_host(j):
    j.events["settle"][-1]["states"]["mars-1"]["requests_sent"] += 10_000


def override_elsewhere(j):
    e = pick(j, "ask", lambda e: e["name"] == "s0.mars." and e["status"] == 200)
    e["reply"]["zones"] = [{"zone": "override.invalid.", "serial": 1, "stale": False}]


FORGERIES = {
    wrong_record: "A1",
    no_serial: "B10",
    older_serial: "A3",
    half_a_transaction: "U2",
    lost_update: "B13",
    repeated_update: "U1",
    refused_and_applied: "U2",
    skipped_serial: "F1",
    forked_copy: "X4",
    parent_denies: "A8",
    old_and_not_marked: "S2",
    stale_with_long_ttl: "S1",
    unknown_ticket: "T2",
    lost_answer: "B16",
    answered_twice: "T3",
    gap_in_inbox: "T3",
    reopened_ticket: "T4",
    request_for_each_host: "T5",
    override_elsewhere: "A9",
}


def broken(forgery):
    return set(judge.Judge(sys.argv[1], forgery).found)


if __name__ == "__main__":
    with multiprocessing.Pool(3) as pool:
        before, *after = pool.map(broken, [None, *FORGERIES], 1)
    caught = 0
    for (forgery, promise), found in zip(FORGERIES.items(), after):
        rules = [rule for promises, rule in found - before if promise in promises.split()]
        caught += bool(rules)
        print(f"{forgery.__name__:24} {promise:4} {'; '.join(rules) or 'NOT CAUGHT'}")
    print(f"{caught} of {len(FORGERIES)} forgeries were caught")
    sys.exit(caught < len(FORGERIES))
