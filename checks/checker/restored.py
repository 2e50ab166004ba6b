"""After a recording, an island is backed up, restored and adopted. Only serials may differ."""

import time

from checker import requesters, transfers
from checker.findings import Findings
from checker.record import Event, Record
from checker.recorder import SETTLE_S, settled
from checker.site import Site


def check(site: Site, before: Record) -> Findings:
    findings, deadline = Findings(), time.monotonic() + SETTLE_S
    site.record = site.record.with_name(f"restored-{time.time():.0f}")
    site.record.mkdir()
    # The first reading asks again for the names that the restore has dropped.
    for _ in range(2):
        while not settled(site) and time.monotonic() < deadline:
            time.sleep(0.5)
        (site.record / "last-requests.jsonl").unlink(missing_ok=True)
        requesters.read_all(site)
    for node in site.members:
        transfers.read_all(site, node)
    after = [event for path in site.record.iterdir() for event in Record.read_events(path)]
    final = [each for kind in ("copy", "inbox") for each in before.events[kind] if "final" in each]
    (contents, serials), (new_contents, new_serials) = _facts(final), _facts(after)
    for key in contents.keys() | new_contents.keys():
        if contents.get(key) != new_contents.get(key):
            findings.add("a restore changed data", key, contents.get(key), new_contents.get(key))
    leaps = {key: (serial - serials[key]) % 2**32 for key, serial in new_serials.items()}
    if not any(leaps.values()) or max(leaps.values()) >= 2**31 or not settled(site):
        findings.add("a restore's serials did not leap forward everywhere", leaps)
    print(f"Compared {len(contents)} copies and tickets.")
    return findings


def _facts(events: list[Event]) -> tuple[dict, dict]:
    contents, serials = {}, {}
    for event in events:
        node = event["node"]
        if event["kind"] == "copy":
            contents[node, event["zone"]] = event["digest"]
            serials[node, event["zone"]] = event["serial"]
        for entry in event.get("reply", {}).get("answers", []):
            answer = entry["ticket"], entry["status"], sorted(entry.get("records", []))
            contents[node, event["requester"], entry["seq"]] = answer
    return contents, serials
