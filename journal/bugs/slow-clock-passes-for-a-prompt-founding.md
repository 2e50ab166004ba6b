# A slow clock passed for a prompt founding

**How it showed.** By reading, and then in `OneFolderTest`. A member's machine is lost whole, and is formed again with the same `--epoch` while its clock shows the time of the founding. It makes a majority with a member that has never run, and the saved updates are gone.

**Cause.** A folder that is founded within 20 s of the epoch waits only those 20 s, and not for every member. Its own clock was the only evidence.

| option | verdict |
|---|---|
| Always wait for every member, whatever `vouch` says | An operator would leave the silent member out of `[members]`, and lose the same update as by a wrong `vouch`. Scripts that start two of three would break. |
| Store the kernel's boot ID with the founding | It shows a restart, but not a clock that was set. |
| **Store when the machine booted by that clock, and ask the peers' clocks** | Chosen, and the only one built. The stored time moves if the clock is set or the machine restarts. If it has not moved, and a majority's clocks agree now, then the clock was right at the founding. |

The new folder sends its time, and the peer compares. A message that is held up then makes a slow clock look slower, never right.

The wait was also written just after the rename that makes a founding count, so a crash in between left a folder that waited for nobody. The new log now awaits every member from the start, and the wait is shortened afterwards.

**Tests.** The cases of `OneFolderTest` that begin with `norDoes`, and `aMajorityThatIsFormedPromptlyBeginsOnceTheFirstMomentsAreOver`.

**What is left.** Clocks agree to 30 s, so a machine that is lost and formed again within a minute of the epoch is still believed. So is one whose peer's clock was set back alike, as the case `both-clocks-at-the-founding` shows.

An independent check formed and restored two of three gateways promptly, and they served after the 20 s.
