"""What a survivor of the worst day pays for a lookup, an edit and a miss, beside the limits."""

from harness.load import MISS_SHARE, Figures

# CPU and memory are for 20,000 lookups a second. bench/README.md says how each limit is known.
LIMITS = {
    "rate": ("lookups a second", "600,000"),
    "survivor_cpu": ("a survivor's CPU, % of a core", "13"),
    "lookup_java_us": ("Java's time for a lookup, µs", "0.16"),
    "edit_us": ("an edit, µs", "0.28"),
    "miss_us": ("a miss, µs", "5"),
    "written_per_edit": ("disk written for an edit, bytes", "56 to 125"),
    "peak_mib": ("peak memory, MiB", "150"),
}
EDIT_THREADS = (
    "state",
    "checkpoint",
    "background",
    "link",
    "link-socket",
    "rocksdb:low",
    "rocksdb:high",
)
MISS_THREADS = "state", "tickets", "peer-in", "peer-out", "raft", "rocksdb:low", "rocksdb:high"
MICROS_A_PERCENT = 10_000


def of(figures: Figures) -> Figures:
    """An edit costs what its threads use in the drain beyond what they use after it.

    A miss costs all that its threads use after the drain, so their idle work is counted too.
    """
    drain, tail = figures["thread_cpu"], figures["tail_thread_cpu"]
    survivors = 2 if figures["killed"] else 3
    edits = max(1, figures["edits_per_s"])
    editing = sum(drain.get(kind, 0) - tail.get(kind, 0) for kind in EDIT_THREADS)
    missing = sum(tail.get(kind, 0) for kind in MISS_THREADS)
    answering = figures["thread_user_cpu"].get("dns", 0)
    return {
        "lookup_java_us": round(MICROS_A_PERCENT * answering * survivors / figures["rate"], 2),
        "edit_us": round(MICROS_A_PERCENT * editing / edits, 2),
        "miss_us": round(MICROS_A_PERCENT * missing / (MISS_SHARE * figures["rate"]), 1),
        "written_per_edit": round(figures["written_per_s"] / edits),
    }


def table(figures: Figures) -> str:
    rows = [("", "measured", "limit")]
    rows += [(name, f"{figures[key]:,}", limit) for key, (name, limit) in LIMITS.items()]
    return "\n".join(f"{name:34}{value:>10}{limit:>12}" for name, value, limit in rows)
