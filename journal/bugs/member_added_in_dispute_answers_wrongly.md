# A member that is added in a dispute answers wrongly

Script: `member_added_in_dispute_answers_wrongly`. Found by the independent check of [the fix that lets members change in a dispute](disputed_member_cannot_be_removed.md). **Open; no fix was tried.**

**How it shows.** The leader of two is the wrong one, and both refuse. A third is added, copies the leader, and serves the wrong record for about 4 s. Before [members refused](k28-wrong-member-beside-a-copy.md), the wrong one served it for good.

**Cause.** A node's doubt is its own, and begins empty.

**To try.** Allow only a removal during a dispute, or send the doubt with the copy.
