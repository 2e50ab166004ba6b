# An update waited 10 s at a follower that was cut from its leader

Script: `update_waits_at_follower_cut_from_leader`, K65. Found by an independent check.

**How it showed.** All packets between the leader and one follower were dropped. An update that came to that follower while others waited was refused after up to 10 s.

**Cause.** It waited [behind two commands](queued_updates_outwait_lost_majority.md), and then for [its own 5 s](update_waits_through_one_way_cut.md).

**Fix and cost.** Those of the two bugs.

**Test.** `UpdateWaitsTest.aFollowerThatCannotHearItsLeaderRefusesWithinASecond`, in the half of its seeds that cut both ways.

**An independent check reports:** "I cut a follower from its leader both ways 12 times under pipelined updates, half of them beside a 0.3.0 member, and upgraded followers replied within 0.8 s."
