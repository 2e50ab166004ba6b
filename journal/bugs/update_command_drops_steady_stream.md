# `update -` saved nothing of a slow stream

Script: `update_command_drops_steady_stream`. Found by the check of clients and access.

**How it showed.** A program wrote one transaction a second into `interisland update -`. After 30 s the gateway ended the call, and none was saved.

**Cause.** The command kept its input until it had a chunk of 64 KiB, so the gateway heard only silence.

**A failed attempt.** A fix that sent whatever each read gave was undone. With it, a stream with a bad line went on for ever: the gateway discards all that follows, and `HttpURLConnection` reads the reply only when the body has ended.

**Fix.** Input from a pipe goes in one call after another (`UpdateStream`). A call ends between two transactions, once no whole line has come for 50 ms or the call is 2 s old. The next begins only if it succeeded, and only when there is a line to send.
The command parses the JSON to find those places, and ends the call at a fault in it; counting braces would wait for ever after a line that is never closed. `UpdateTally` makes an error's line and count those of the whole input.

**Test.** `UpdateStreamTest`.

**Cost.** A fast pipe waits for a commit every 2 s. A transaction that spans several lines is known to have ended only when the next begins, so a pause of 30 s after one still fails the call, with an error.

**An independent check reports:** "I compared 19 inputs by slow pipe with the same by file from the build before the fix, paused for 35 s, used named pipes, and killed or froze the first of three gateways in mid-stream (40 of 40 saved both times), and nothing was lost in silence or saved twice."
