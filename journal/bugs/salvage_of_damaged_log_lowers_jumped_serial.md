# A salvage of a damaged log showed an older serial

Script: `salvage_of_damaged_log_lowers_jumped_serial`. It has no id. Found by the independent check of the operator's tools.

**How it showed.** A lone gateway with no backup took a date as its serial. A bit flipped earlier in its log. After the salvage, hosts got 100000177 in place of 2027010850. So they did from a damaged survivor of three, after a `backup --supersede` at another gateway (`salvage_of_damaged_survivor_forgets_supersede`).

**Cause.** A serial may use a raised ceiling once every member's log has it. A salvage ends at the damage, and trusted the ceilings that it had by then.

**Fix.** A salvage of a damaged log refuses without `--leap`, as a restore does wherever it cannot trust the ceilings. The preview says so. Both scripts now do what the refusal says.

**Rejected.** Using a raised ceiling only once every member has a checkpoint with it. That would spare the operator the question, but each jump would wait for those checkpoints, and a salvage may start from the older checkpoint.

**Test.** `FoundingIT.aSalvageOfADamagedLogTrustsNoCeiling`.

**Cost.** Every salvage of a damaged log needs `--leap`, though most lose no such entry. A leap that is too small shows older serials.
