# `check` passes a key that the gateway refuses until the switch

Script: `check_passes_new_key_before_switch`. Found when the record tried AF_XDP on islands that had not been switched.

`check` reads a config by the rules of 0.5, while the last 0.4 runs the gateway until `upgrade`. So `check` passes `xdp_interface` or `wait_for_reply_s`, and the gateway then stops at its start with "unknown key".
The message names the line, and nothing is lost. The steps in the AF_XDP guide, "check, then restart", lead straight to it.

**Fix (KO17).** If an earlier program owns the config's data folder, `check` has that one check the config too.

**Test.** `CheckBeforeSwitchIT`.

**Cost.** A second process, which reads the zone files again by its own rules. A config that is checked away from its data is judged by this version alone.

## What an independent check then tried

An independent check saw `check` refuse a new key on data of 0.4. It still passed the unchanged config of a running gateway of 0.5.0.
