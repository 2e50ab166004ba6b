# A first copy past 512 MiB was refused

Script: `first_copy_past_512_mib_is_refused`, and the first item of K73. Found by the check of existing DNS servers.

**How it showed.** A zone of 560 MB was transferred, compressed for a minute and refused, again and again. The stated limit is 4 GiB. Smaller copies held up updates while they were applied.

**Cause.** The whole copy was one command.

**Fix.** From format 4 it goes through the log in parts, as `zone add` does. The code that stores and builds those parts moved from `OwnZones` to `Uploads`, and both use it. A copy of one part is still one command.

**Tests.** In `LargeTransferTest`: the expected failure of K73, a restart between all parts, and format 3.

**Cost.** The parts are stored until the copy is installed, begun again, or no longer followed. A follower that is slower than the leader waits for the rest of its building in the last command.

## What the independent checks tried

The independent check killed the leader during a first copy of 60 MB, and a follower during a `zone add` of 150,000 names, and started each again. Both zones arrived, and all three gateways exported the same records. It did not repeat the full 560 MB.
