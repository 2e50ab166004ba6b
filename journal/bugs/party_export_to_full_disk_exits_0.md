# A command whose output was lost exited with 0

Script: `party_export_to_full_disk_exits_0`. Found by the check of other checks' suspicions.

**How it showed.** `party export > federation.toml` on a full disk left a cut file, printed no error, and exited with 0.

**Cause.** Results are printed through a `PrintWriter` over `System.out`. Both swallow write errors, and nobody asked.

**Fix.** `Main` puts a stream under `System.out` that remembers a failed write. Whatever the command, it then prints the cause and exits with 1.

**Test.** `MainTest` runs `check` and `--version` into `/dev/full`. Without the fix, no error was printed. In the script the export now exits with 1.

**Cost.** A command whose reader leaves early, as `head` may, exits with 1 and says so. An order whose result could not be printed has still been carried out, and the message says that.

**Considered and dropped.** `checkError` in `Output.result` gives no cause, and misses help texts and the commands that print directly.

## What the independent checks tried

The independent check sent nine commands' output to a full device, and ran one with its output closed. Each printed the cause and exited with 1.
