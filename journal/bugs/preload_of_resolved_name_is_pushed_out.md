# A preloaded name was pushed out first

Script: `preload_of_resolved_name_is_pushed_out`. Found by the independent check of 4e555b16f.

**How it showed.** A name that the resolver already had was preloaded at another island. It went among the first when the resolver filled.

**Cause.** The origin ranked a name only as it first came, or on a request to follow it. There were three more gaps. An order was lost if a host's request for the name had left. A host's first ticket had the weight of an order. And the held targets and related names of a preloaded name kept their old rank.

**Fix.** Any request with an order's weight ranks the name, its alias's targets and its related names. An order that cannot join its request goes by itself. No ticket has an order's weight. See [the ranks](../ranks-at-a-resolver.md).

**Cost.** Related names of preloaded ones now fill a resolver for good too. The first ticket of a host behind 0.7 still counts as an order.

**Test.** `FullResolverTest.aPreloadedNameStaysWithAllThatItNeeds`. All four forms failed.
