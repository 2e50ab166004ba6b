# An empty key file dropped a TSIG key

Script: `empty_key_file_drops_tsig`. Found by trials of public bug reports.

**How it showed.** `primary add --key-file` was repeated with an empty file. It succeeded, and the zone was followed with no key from then on.

**Cause.** The command sends the file as the call's body, and to the gateway an empty body means no key.

**Fix.** `KeyedOrder` refuses a file with nothing but white space, for `primary add` and `secondary add`. `--key ""`, as an unset shell variable gives it, had the same effect and is refused too.
The HTTP call stays as it is, since there an empty body is the way to ask for no key.

**Test.** `KeyedOrderTest`. Without the fix nothing was refused. In the script the command now exits with 1, and the key stays.

**Cost.** None.

## What the independent checks tried

The independent check gave `secondary add` eleven files with no usable key, such as comments, NUL bytes, Unicode spaces and an empty secret, and gave `primary add` an empty file and an empty name. All were refused.
