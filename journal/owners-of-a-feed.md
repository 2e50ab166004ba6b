# One owner for each fact of a feed

## The problem

`Feed.State` was one stored object of 56 fields, and some twenty classes wrote them directly. Changes that belong together were spelled out wherever they happened.
"This island was restored" was two assignments in each of three classes. Nothing said that `unconfirmed` and `recovering` are two stages of one recovery, or why forks are kept in two sets.

The row's names and bytes had to stay, and so had all behaviour.

## The options

Only the last was built. The others were judged by reading.

| option | for | against |
|---|---|---|
| nested objects in the row | the plainest code | other bytes, and a step in the converter |
| nested objects, flattened by Jackson's `@JsonUnwrapped` | the same names | `StoredNamesTest` pins one class's fields, so the guard would change together with what it guards |
| owners with private fields, copied to and from a row | the same bytes | each field is named three times, and a forgotten copy loses state only at a reload |
| owners that share one row, in a package of their own | the same bytes, and nothing is copied | the compiler keeps other packages from the fields, but not the owners from each other's |

`replication.feed.state` now has the row, `FeedRow`, and 17 owners. `ArchitectureTest` closes the gap in the last option: it fails unless each field is used by exactly one class.

## What it costs

About 1,000 more lines, most of them small methods and their comments, and 17 small objects for each feed. Speed was not measured: the owners only forward to the same fields.
The row's fields are not grouped by owner, since the pinned list has their order.

`FeedSubscriber.State`, `Registry.Settings` and `Tenures.State` are still written by several classes.

## How it was checked

Seeds 1 to 136 of the simulation ran on the commit before and the commit after. A planted copy of `Cbor` added up the CRC-32C of every feed row that was written.
The totals were equal, and so was the sum over 159,477 rows. Seeds 71 and 98 failed, with the same messages, on both commits. Both have been mended since.

## Splitting the package

`replication.feed` still held 72 classes. Our first guess was that it could not be split: `Feed` and `Registry` are used by publishing, subscribing and moving, and use classes of each.
That holds for three packages. But `jdeps` showed only three small cycles, of 8, 7 and 3 classes, and moving two static methods let the rest fall into layers.

| package | classes | uses |
|---|---|---|
| `model` | 20 | `wire`, `state` |
| `registry` | 13 | also `model` |
| `publish`; `subscribe` | 10; 16 | also `registry`, and not each other |
| `move` | 3 | also `publish` |
| `replication.feed` itself | 10 | all of them |

It made about 400 declarations public, 86 of them fields. `Moves`, `Tenures` and `Claims` are in `registry` and not in `move`, since they form a cycle with `Registry`.
A subscriber's planned messages are in `model` and not in `publish`, for the same reason with `Feed`.

Seeds 1 to 40 gave the same totals before and after: 842 faults, 57,005 answers, 5,183 updates and 6,153 tickets.
