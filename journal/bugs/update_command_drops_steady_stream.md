# `update -` saved nothing of a slow stream

Script: `update_command_drops_steady_stream`. Found by the check of clients and access.

**How it showed.** A program wrote one transaction a second into `interisland update -`. After 30 s the gateway ended the call, and none was saved.

**Cause.** The command kept its input until it had a chunk of 64 KiB, so the gateway heard only silence.

**Fix.** It sends whatever each read gives it.

**Test.** `SendUpdatesCommandTest`. It calls the new method, so it was not run without the fix.

**Cost.** A slow writer's lines travel in smaller chunks. Input that is itself silent for 30 s still ends the call, as it does for any client.
