# `member add` trusted an old list

**How it showed.** By reading, and then in `StaleListTest`. A gateway that had missed a member's removal answered `member add` for it with success, and did nothing.

**Cause.** An order skipped each step that its own gateway's list showed as done.

**Fix.** An order ends only on the leader's list, which the leader reads after a new entry is committed. A step that this list lacks is taken after all.

Asking only for orders that took no step would save that entry. But a gateway that is catching up can pass through an old addition and an old removal, and take the first for its own.
