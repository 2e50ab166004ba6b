# Islands learn outside names from each other

## The problem

A resolver's zone has only the names that somebody has asked for, so it cannot be held whole, and `subscribe .` did nothing. A small island paid a round trip for each name that a larger one had fetched long ago.

## Options

| question | options | chosen |
|---|---|---|
| who agrees | The subscriber alone, or both sides | Both. The names show what other islands ask for, so the resolver's island gives `--share`. |
| how the wish travels | In the feed's patterns, or in a message beside the requests | A message, `Wanting`. A feed ends at the next hub, but names come from the present [source](hubs-answer.md), so the wish must follow a change of source. A hub wants what its outposts want. |
| how others know that a zone is shared | A new field in lists and seals, or the zone's SOA | The SOA's mailbox, which already marks a resolver's zone. Every hub and 0.6 pass it on unchanged. |
| which patterns count | Any that matches, or only the zone's own name | Only its name. An island with `*` would otherwise begin to get every outside name without anyone there having asked. |

## Why names still expire

A pushed name is an ordinary subscription with one difference: it does not keep the name at its source. Otherwise no name would ever go, and the resolver would be asked about each for ever. A subscriber that stops using a name turns its subscription back into a pushed one, and a name that nobody uses leaves all islands.

## Measured

One run of `bench/residents`, with `--share` and `subscribe .` at both large islands. The data is synthetic. The figures are the jobs that need no trip to Earth, on ordinary days and in a conjunction.

| island | 0.6 | now | an ideal gateway that learns from every island | one that learns only from those behind it |
|---|---|---|---|---|
| distant | 95.7%, 85.2% | 97.0%, 89.4% | 97.1%, 90.1% | 96.0%, 86.8% |
| outposts | 93.8%, 80.4% | 97.6%, 89.5% | 97.6%, 89.5% | 97.6%, 89.0% |

The outposts gain mostly from [their hub](hubs-answer.md). None of 247,513 answers was wrong.

## Checks

`SharedNamesTest` has each case. The simulation's story `Sharing` has islands begin and cease to subscribe among faults, and checks that each subscriber ends with every name.

## Names that were never sent

Seeds 20300060, 20300331, 20300499 and 20301024 at 6dca467d each ended with a subscriber that lacked a shared name. All had restored the origin. The subscribers asked again at once, and the origin went through its names while it could tell none of them. It passed each over, and never looked again.

The first guess was that the zone had been held back. Going through it anew when it is released mended one seed. In the others the suffix was still closed, which releases no zone. Now a zone is not gone through until it can be sealed, a queued name under a closed suffix is parked like a request, and a release starts the zone over. Reading found one more case: a hub whose replica was emptied keeps its list of names, so a name that came again did not count as new. Each fetched name is now pushed.

## What is left

An independent trial found that `names drop` counts a pushed name as dropped, though it stays.
