# A salvage of a damaged log showed an older serial

Script: `salvage_of_damaged_log_lowers_jumped_serial`. It has no id. Found by the independent check of the operator's tools.

**How it showed.** A lone gateway with no backup took a date as its serial. A bit flipped earlier in its log. After the salvage, hosts got 100000177 in place of 2027010850. So they did from a damaged survivor of three, after a `backup --supersede` at another gateway (`salvage_of_damaged_survivor_forgets_supersede`).

**Cause.** A serial may use a raised ceiling once every member's log has it. A salvage ends at the damage, and trusted the ceilings that it had by then.

**Fix.** A gateway notes each roll call in a small file of its own before it answers. If a damaged log ends before that roll call, a salvage refuses without `--leap`, as a restore does wherever it cannot trust the ceilings. So it does for a damaged log of 0.5, which kept no note. Both scripts now do what the refusal says.

**A first fix was too wide.** It refused every damaged log. `flipped_bit_in_log_defeats_salvage` and `salvage_publishes_zone_that_config_hides` then failed, and the independent check noted that the needless `--leap` made earlier backups void.

**Rejected.** Using a raised ceiling only once every member has a checkpoint with it. That would spare the operator the question, but each jump would wait for those checkpoints, and a salvage may start from the older checkpoint.

**Tests.** `CeilingsIT.aSalvageNeedsALeapIfTheLostPartOfTheLogRaisedACeiling`, and `FoundingIT.aSalvageOfADamagedLogThatRaisedNoCeilingNeedsNoLeap`, which replaces the first fix's test.

**Cost.** One small synced write at each roll call. A leap that is too small shows older serials, and any leap makes earlier backups void.

## What an independent check tried

An independent check ran both scripts, which pass, and fail on the earlier code. It also salvaged a damaged log of 0.5, which was refused without `--leap` and served with it. It found that `restore --replace` still reads a damaged log in silence, and so loses a hide, or shows an older serial from a void backup (`replace_over_damaged_log_is_silent`).

A second check found that the narrower fix had missed a case (`salvage_forgets_leap_without_roll_call`). A rebuilt island leaps on a neighbour's word, which raises its ceiling with no roll call. So an island that was ever restored or rebuilt notes the greatest round, and any damaged log of it needs `--leap`. `CeilingsIT.soItDoesAtARestoredIslandWhoseSerialsMayLeapUnasked` failed without that.

An independent check tried the note of roll calls with flipped bits, a truncated, zeroed and deleted log, a full disk, a power cut, a refilled member, a restore, a folder of 0.5 and the switch, and it held. It did not try a newly added member. It found that a leap on a neighbour's word raises a ceiling with no roll call, so a salvage then shows an older serial, and that a zeroed or missing note is trusted. It judged the new tests as strict as the old for raises by a roll call, and less strict for other raises.
