# Half of a bad line was saved

Script: `bad_line_is_half_saved`. Found by the check of clients and access.

**How it showed.** A line had a closing brace too many after its deletions. The reply was 400 for that line, but the deletions were saved without the additions.

**Cause.** `TransactionLines` read a stream of JSON values, and gave a transaction at its closing brace without a look at the rest of the line.

**Fix.** It reads one token ahead, and gives a transaction only if that token, or the fault in its place, is on a later line.
A transaction that is spread over several lines is given only if the body ends or another object starts.
A parser for each line was considered and not built: it would have refused pretty-printed and UTF-16 bodies, which work today.

**Test.** `TransactionLinesTest`. With the old reader, all nine kinds of trailing text and the spread transaction failed.

**Cost.** Two transactions on one line are now a bad line. A line is taken only once the next has begun or the body has ended.

## What the independent checks tried

The independent check posted 1,088 bodies, with 34 kinds of stray bytes on a good line or the next, and with each kind of line end. Every reply named the right line, and nothing of a bad line was saved.
