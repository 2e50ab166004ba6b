"""What an island may refuse while one of its disks is full."""

from checker.record import Event, Record, island_of
from checker.timing import Fault
from checker.workload import held_whole, zone_of

INSUFFICIENT_STORAGE, UNAVAILABLE = 507, 503


def allow_full_disks(record: Record, faults: list[Fault]) -> None:
    """Updates and misses may be refused with the reason. Such an update must change nothing."""
    zero, full = record.start["at"], [fault for fault in faults if fault.kind == "full-disk"]

    def is_rightly_refused(call: Event) -> bool:
        return (
            call.get("code") == INSUFFICIENT_STORAGE
            and "disk" in call["reply"]["error"]
            and any(
                island_of(call["node"]) == island_of(fault.targets[0])
                and fault.start < call["got"] - zero
                and call["sent"] - zero < fault.end
                for fault in full
            )
        )

    for update in filter(is_rightly_refused, record.events["update"]):
        update["outcome"] = "refused"
    for lookup in filter(is_rightly_refused, record.events["lookup"]):
        if not held_whole(island_of(lookup["node"]), zone_of(lookup["name"])):
            lookup["code"] = UNAVAILABLE
