# An answered ticket cannot be read once its name has grown too large

Open. Script: `checks/known/grown_name_leaves_ticket_unreadable.py`. Found by the independent check of the core.

**How it shows.** A name grows past 512 KiB after its ticket was answered. While it is that large, every read of the ticket gives 503 and requests the name again, and the inbox is held up.

**Cause.** An origin's refusal reaches only pending tickets.

**Failed attempt.** Commit 67c71e59 remembered each refusal in memory, and a read stored it in the ticket. The ticket then stayed `refused` after the name had shrunk. That is [a wrong answer](answered_ticket_stays_refused_after_name_shrinks.md), so the change was undone.

**Idea, not tried.** Store nothing, and show `refused` only for a short time after the refusal of a request that a read caused. The ticket would then alternate between 503 and `refused`, and could still read `refused` just after the name had shrunk. To be sure, the origin must say when a refused name can be sent again.

**An independent check of the fix reports:** "The script passes, and tickets recover after hide and publish in four orders. The fix makes a passing refusal last (answered_ticket_stays_refused_after_name_shrinks, answered_ticket_stays_refused_after_no_room)."
