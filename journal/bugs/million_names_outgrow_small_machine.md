# A million names outgrew a small machine (H13)

Script: `million_names_outgrow_small_machine`. Found by [the measuring of small sites](../small-sites.md).

**How it showed.** A gateway of 256 MiB peaked at 280 MiB during a `zone add` of a million names.

**Now.** Four runs peaked at 219 to 235 MiB, with no mend made for it. The heap was then at its limit of 87 MiB, and the table had 29, so little is left to vary. Which earlier change took the rest was not traced.

**What is left.** The command is a second Java process. With the gateway it does not fit that machine, so it must be given from another.
