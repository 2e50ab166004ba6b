# A slow clock passed for a prompt founding

**How it showed.** By reading, and then in `OneFolderTest`. A member's machine is lost whole, and is formed again with the same `--epoch` while its clock shows the time of the founding. It makes a majority with a member that has never run, and the saved updates are gone.

**Cause.** A folder that is founded within 20 s of the epoch waits only those 20 s, and not for every member. Its own clock was the only evidence.

| option | verdict |
|---|---|
| Always wait for every member, whatever `vouch` says | An operator would leave the silent member out of `[members]`, and lose the same update as by a wrong `vouch`. Scripts that start two of three would break. |
| Store the kernel's boot ID with the founding | It shows a restart, but not a clock that was set. |
| **Store when the machine booted by that clock, and ask the peers' clocks** | Built first, and removed later. The stored time moves if the clock is set or the machine restarts. If it has not moved, and a majority's clocks agree now, then the clock was right at the founding. |

The new folder sends its time, and the peer compares. A message that is held up then makes a slow clock look slower, never right.

The wait was also written just after the rename that makes a founding count, so a crash in between left a folder that waited for nobody. The new log now awaits every member from the start, and the wait is shortened afterwards.

An independent check formed and restored two of three gateways promptly, and they served after the 20 s.

## No clock is believed now

Clocks agree only to 30 s, and two can be wrong alike. `OneFolderTest.norDoesOneWhosePeersClockWasSetBackAlike` still lost the update.
Two new folders whose clocks show the epoch, beside a silent third member, look the same at a true first start and at a false one. So no rule can let such a pair begin.

| option | verdict |
|---|---|
| Time the 20 s by the monotonic timer of the member that chose the epoch | That timer stands still in a paused virtual machine, which is also the likeliest source of a clock that shows the founding. |
| Let a majority begin if it includes the member that chose the epoch, and that member has never voted | It needs no clock. But `vouch` lets two others begin without that member, which would then accept a second folder of either. |
| Believe a folder that is formed on the machine where the epoch was chosen | Sound, but it serves only islands on one machine. |
| **A folder that is given `--epoch` always waits for every member, or for `vouch`** | Chosen. It leaves no case, and deletes two peer messages and the stored times. |

**Cost.** A script that forms three gateways and starts two must now give `vouch`, as an operator always had to. An island whose gateways all start loses nothing.
The scripts `formed_again_member_outvotes_saved_update`, `empty_peer_ends_first_start`, `hide_known_only_to_a_stopped_gateway` and `late_member_is_no_spare` began so, as did `RestoreIT`, and now vouch for their first folders.
The folders that `restore` writes as it chooses the epoch no longer wait at all.

**Tests.** The cases of `OneFolderTest` that begin with `norDoes`, and `FoundingIT.aMemberThatIsGivenAnEpochAwaitsEveryOtherUntilItIsVouchedFor`.
