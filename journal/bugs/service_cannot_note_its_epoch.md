# The packaged service could not note its epoch

Script: `service_cannot_note_its_epoch`. Found by the independent check of the serial and storage fixes, with a read-only mount in place of systemd.

**How it showed.** An upgraded island lost its data folder at serial 3. A plain `form` went ahead, and serial 1 was shown.

**Cause.** [The guard](upgraded_island_is_formed_again_unrefused.md) writes beside the config, and the unit's `ProtectSystem=strict` forbade that. Its test ran without the unit.

**Fix.** The unit has `ReadWritePaths=/etc/interisland`.

**Test.** `ServiceUnitTest`, which fails without the line. systemd itself was not run.

**Cost.** The service can write its own config and secrets, which its user owns. An upgrade must install the unit again.

**An independent check reports:** "I read the unit against the deployment guide and ran its script twice, once with no verdict (its setup updates did not land, probably as HTTP was not up yet) and once passing, without systemd."
