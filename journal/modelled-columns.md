# Modelled columns

[Later models](coding-across-segments.md) have replaced these.

## The problem

With [repair out of the way](repair-behind.md), catch-up is the payload's size. We compared each column under zstd with its entropy over the whole backlog, in kB:

| columns | plain | zstd | entropy, given the byte before |
|---|---|---|---|
| counts, ranks, kinds, masks and the like | 8,060 | 2,038 | 1,491 |
| references to held names | 5,251 | 5,204 | 5,049 |
| labels | 2,095 | 1,095 | 906 |
| text | 4,411 | 2,963 | 3,050 |
| the random bytes of addresses | 1,399 | 1,399 | 1,351 |

zstd's Huffman code spends at least a bit on a byte that is worth a third of one. And a reference is a step from the last, spread over three columns, so zstd cannot see that a busy name comes again.

## Options

All are adaptive models for one arithmetic coder. A segment must decode alone, so they start from nothing each time. We shipped no trained tables, which would only have learnt our own generator.
Each column takes the shortest of its forms, so none can grow.

The figures are kB of payload, and every segment was decoded and compared. The backlog is seed 41 without the pieces of its large transactions, which add 0.8 MB. Seed 7 at half the size gained 7.2% from the first two models, where this gained 6.7%.

| | backlog | µs an edit to decode | real: root zone | real: AdAway | `hot-names` | `small-zones` | `block-list` |
|---|---|---|---|---|---|---|---|
| zstd | 12,859 | 0.03 | 15,615 | 121 | 726 | 583 | 701 |
| and `FewValues` | 12,389 | | 15,596 | 121 | 716 | 528 | 677 |
| and `TagModel` | 11,992 | 0.11 | 15,592 | 119 | 510 | 498 | 675 |
| **and segments of twice the size** | 11,739 | 0.10 | | 117 | | 493 | |
| and a mixing model for labels (`45d96804`) | 11,657 | 0.38 | no gain | 117 | | 492 | 589 |

The real histories gain little: 0.1% and 3%. One is signatures, and the other is names with long repeats, which zstd finds. The root zone here is about 20 versions of November 2016, more than in [the earlier study](real-histories.md).

The model for labels lost. It would save 0.35 s for a seventh of an edit's whole budget on every gateway, and nothing on real data.

Segments doubled because an edit now applies in under half the time, so the [budget of a command](feed-segment-size.md) holds as before. Copies keep zstd alone: they are read in bulk, and stored ones stay valid.
Packing takes a fifth more CPU at the sender.

## What is left

The limit is 9.1 MB, and we send 12.5. References take 4.8 MB where 2.9 would do, since a tag has 24 bits and a segment is too short to learn which names are busy. An alias's target is one of its organisation's few hosts, and still costs a whole tag.
Both need state that outlives a segment, or an ordered index of the zone at the receiver.
