# A hide under a wildcard stopped a replica's answers (M4)

A recorded history first showed it, and then `hide_under_wildcard_stops_replicas_answers`. A whole replica that was behind gave tickets for all its denials and wildcards' answers, through a whole outage.

**Cause.** The wildcard takes the hidden zone's names, so the origin noted a seam. That may not name the hidden zone, so it lay at the apex.

**Fix.** The seam lies at the wildcard, whose name is public. A whole replica that has that wildcard already answers the hidden names as its origin does, and doubts nothing. A hidden zone that is delegated leaves no seam, as no island can answer its names.

**What stays.** A replica that lacks the wildcard, or is partial, still denies nothing until it has caught up. One at 0.7 can deny the hidden names meanwhile, if the wildcard is new.

**Test.** `CutsTest.norDoesOneUnderAWildcardThatTheReplicaHas`.
