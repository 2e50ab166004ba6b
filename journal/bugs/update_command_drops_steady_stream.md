# `update -` saved nothing of a slow stream

Script: `update_command_drops_steady_stream`. Found by the check of clients and access.

**How it showed.** A program wrote one transaction a second into `interisland update -`. After 30 s the gateway ended the call, and none was saved.

**Cause.** The command kept its input until it had a chunk of 64 KiB, so the gateway heard only silence.

**Open.** A fix that sent whatever each read gave was undone. With it, a stream with a bad line went on for ever: the gateway discards all that follows, and the command reads the reply only when its input ends (`update_command_swallows_stream_after_bad_line`).
Lines that vanish in silence are worse than a call that fails. The way left is to read the reply while sending, which `HttpURLConnection` cannot do, or to send a slow stream as many calls.
