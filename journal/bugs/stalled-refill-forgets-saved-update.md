# A refill that stalled forgot a saved update

**How it showed.** A reading of `Seats.claim` suggested that a seat which was taken over could admit a folder older than a checkpoint that had been offered to another machine. A simulated case then lost an update with no change of address at all.
An empty machine asks for a refill, and is paused while the offer is on its way. The member's old disk comes back, and helps the leader to save an update. The paused machine resumes, and names its new folder. The peers accept that, since it begins later than the old one, and it lacks the update.

**Cause.** The checkpoint follows the moment at which the refilled machine fell silent. But the earlier folders are barred only once the peers have heard the new name, and one of them can run in between.

| option | verdict |
|---|---|
| `Seats` refuses the new name if another folder has spoken since the consent | A peer that refuses still learns the name from a third member's greeting, and then counts as knowing it. A renewed consent would hide the gap too. |
| Name the folder first, and then ask for a second checkpoint | Every refill would write two. |
| A refilled node votes only once it has caught up with a later entry | Two sound members could then not elect a leader if the third failed during the copy's last moments. |
| **Each peer says where its log ended when the member's last running folder fell silent** | Chosen first (009b5c24), and replaced: see below. The refill goes on only if a majority say that its checkpoint reaches there, and begins again if any says that it does not. |

Term and position are compared as in an election, so the uncommitted end of a deposed leader's log holds nothing up.

**Test.** `OneFolderTest.aRefillThatStalledWhileAnotherFolderHeldTheSeatBeginsAgain`. Without the fix, two nodes apply different entries at one position.

**Cost.** A peer that restarts between the offer and the name makes the refill begin again, 2 s later. A peer of 0.6 says nothing, and counts as before.

**What that left.** On five members, the majority that is asked may hold none that heard the other folder, if the leader of that time is gone and the follower that shared its update was cut off from that folder. `OneFolderTest.soDoesOneOnFiveMembersIfNoneThatItAsksHeardThatFolder` showed that the refill then went through.

Two ways to close that were weighed, and neither was built. A peer could count a third member's word that another folder runs, but greetings lag by half a second. Or any peer whose log has a later term than the checkpoint could object, and the leader's word be required. That should close it, but a refill from a slow source would no longer outlast an election.

An independent check interrupted three refills on real processes, and refilled emptied folders from both versions during an upgrade. Nothing was lost. It did not try a stalled one.

## The name comes first

Each of those repairs a wrong order afterwards. The second option of the table has the right order, and was dropped only for its two checkpoints. But the name needs no checkpoint, only a position that is later than every earlier folder's.

So the source now commits an empty entry, and offers its position beside the checkpoint that it has already. The gateway names its folder by that. Once a majority know the name, it asks for a fresh checkpoint.
Whatever an earlier folder helped to commit lies before that checkpoint's entry, on any number of members and however long either step stalls. The peers' word on their logs, and its two messages, are deleted.

It costs one more entry and one more round trip. A source that runs 0.6 takes the first request for a fresh one, so it writes two checkpoints, and is now safe too.

The folder keeps the first position as its name, and not its checkpoint's. With the later one it would outrank a third machine that was named in between.
