# AF_XDP replied on a queue that cannot send

An independent check of 0.5.0 found it. Script: `xdp_replies_on_missing_queue`.

**How it showed.** With four receive queues and one transmit queue, three workers lost their first 1,024 replies.

**Cause.** Workers chose among the receive queues.

**Fix.** They choose among the queues that also transmit.

**Test.** `XdpPortIT`. It fails without the fix.

**Cost.** None.

## What an independent check then tried

An independent check ran the script. All of 2.2 million queries got a reply.
