# Two exports at once failed the health check

Script: `long_calls_fail_health_check` (K94). Found when the list of known bugs was tried.

**How it showed.** While a two-core gateway exported a zone of 2 million names twice, `/healthz` took longer than keepalived's 0.5 s.

**Cause.** Every call ran on a virtual thread. Those have one carrier a core and are never preempted.

**Fix.** Orders and updates that show a token run on threads of the system (`CallThreads`), 16 of each kind at most, so that they cannot crowd the island's own threads off the cores. Further ones are virtual, as before. In the script's case the slowest check then took 0.04 s.

**Rejected.** Yielding at each write would not cover the sorting of an export or the building of a zone. More carriers would let calls without a token take most of the cores.

**Test.** `CallThreadsTest`.

**Cost.** Up to 32 more threads, which end after 10 s without work.

**An independent check reports:** "I ran the original script once on four cores, and it passed, with the slowest of 72 health checks at 0.03 s."
