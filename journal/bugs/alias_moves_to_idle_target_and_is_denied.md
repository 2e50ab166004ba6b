# An alias moved to what its target had been hours before

Script: `alias_moves_to_idle_target_and_is_denied`. Found by an independent check of version 0.5.0.

**How it showed.** An alias in use moved back to a target that was held as denied. Hosts got NXDOMAIN as fresh.

**Cause.** `AliasTarget` took any held name for fetched, however idle.

**Fix.** A moved alias waits for a new look at each held name of its chain, which then counts as used. A new alias does so for those whose TTL has ended. A held target that has failed for an hour is no longer waited for.
A lead about the same rule was true as well: at `--max-names` a refused target let the alias move, and a name that worked was refused. The old alias now stays and ages until there is room.

**Test.** `OutsideTest.anAliasIsNotShownWithWhatItsIdleTargetWasLongAgo` and `anAliasStaysWhileThereIsNoRoomForItsNewTarget`, seen to fail without the fix.

**Cost.** One more look at each held target at a move, even within `--min-ttl`.

**Not chosen.** The alias's own reply has the target's address, but not its other types. The first draft gave targets the places of new names, which 32 waiting aliases could fill; they have their own.

## What an independent check then tried

An independent check ran the script, which passed. An alias also moved rightly at `--max-names`, and to a held target in data that 0.5.0 wrote. It moved too early to a target whose A fails, which is `failing_address_ends_working_alias`.
