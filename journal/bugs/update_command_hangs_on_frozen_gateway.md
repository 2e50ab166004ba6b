# `update` waited for ever on a frozen gateway

Script: `update_command_hangs_on_frozen_gateway`. Found by the check of clients and access.

**How it showed.** The kernel of a paused gateway accepts connections, so the command sent its update and never ended.

**Cause.** `ApiClient.post` had no time limit, because an upload may rightly take hours.

**Fix.** `Vigil` asks the same server for `/healthz` while any POST waits. Any reply counts as life. After six silences in a row, about a minute, the command fails and says that the outcome is not known.

**Test.** `VigilTest`; the script shows it in the command.

**Cost.** One health check every 5 s during a long call.

**Way not taken.** A read timeout would cut long orders, and would miss a client that is blocked in writing.

## What the independent checks tried

The independent check ran the script, and the command ended after 65 s, saying that the outcome was not known. It did not try an upload that fills a slow link, where the health checks might time out.
