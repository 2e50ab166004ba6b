# Ten times the size, on separate machines

## The question, written first

One idle machine now [passes the day](checkpoints-by-change.md#at-ten-times-the-size). But over loopback a refill or a return shares no queue with the lookups, and a round trip takes no time. Version 0.6 failed on separate machines in just those ways: 5.7% of lookups were late while two gateways were silent, and 99.6% in a refill.

Do the paced refill and the shorter gathering keep that under 1%, at 100,000 lookups a second and the stock 2 Mbit/s? How long do a return and a refill take there, beside a plain copy over the same network?

The plan is 74 cores on 16 machines for about half an hour: five gateways, Earth, and ten clients that each make and check a tenth of the workload.
