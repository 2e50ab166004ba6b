# A rollback past a plan stops the directory

**Open.** Script: `checks/known/rollback_past_a_plan_stops_the_directory.py`. It has no id. Found by the independent check of [the mend for a rollback past a rotation](rollback-past-a-rotation.md), which missed it.

**How it shows.** An island's disks go back to before a new plan. It never takes that plan or a later statement, even once it has raised `rolled-back`. Its neighbour's next key rotation never switches. That breaks O7.

**Cause.** A neighbour sends its log from what the island once confirmed, and that never falls. Only a restore, or a packet that does not open, begins a new life.

`checks/known/site_that_goes_back_never_finds_a_new_site.py` shows the same at a fleet's site, which goes back past a briefing. The new site's names stay pending.

**A fix is left to try.** Begin a new life when a neighbour's batch begins past a gap that nothing fills. Doing so only under `rolled-back` would miss both scripts.
