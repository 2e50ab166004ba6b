/// Names outside every island, fetched from a recursive resolver that an operator has named.
///
/// # Room
///
/// At `--max-names`, the first names to be pushed out are those of hosts that flood the resolver,
/// down to a small share. Then go the longest unused, and preloaded names last. A name is also
/// dropped when no island holds it and this one has not used it for 45 days. A name costs about 120
/// bytes on each gateway that holds it, and 110 more at the resolver's leader, all off the heap.
/// The limit is usually the resolver, which is asked for every type of every name four times in the
/// staleness bound.
///
/// When a resolver is added below another, or removed, its names go to the one that has them now,
/// as `Rehoming` describes.
///
/// # When the resolver fails
///
/// The zone is as old as the oldest confirmation among its names. With a sound resolver, that is up
/// to a quarter of the staleness bound. A failing resolver, or one whose link-local interface is
/// down, is retried, backing off from 1 s to `--min-ttl`, and five failures in a row raise
/// `resolver-failing`. Tickets stay pending, held records stay, and the zone ages.
///
/// Each type is judged by its own reply. A held name or type that keeps failing while others work
/// gets an age of its own, so it goes stale alone. A new name whose A fails is taken after four
/// tries if it has an IPv6 address, and its tickets for A wait until that comes or would be given
/// up. With other records only, it is taken when it would be given up.
///
/// A new name that fails while others work is given up after an hour, or half the staleness bound
/// if that is less (two days if nothing works), in elapsed time. Its tickets are then answered
/// `refused` for an hour. If the resolver forwards a held name back to a gateway, its denials show
/// that, and the name goes stale. For an alias the gateway asks for CNAME at `_interisland.` and
/// the alias, which every gateway denies. Give the resolver a stub zone for such names, and no
/// forward zone.
///
/// A resolver that rejects EDNS is asked without it, and one that denies a name for one type but
/// not for A is taken to mean NODATA. A name is denied only if the resolver denies it for every
/// fetched type. An answer that the resolver marks as stale (Extended DNS Error 3 or 19) confirms
/// nothing, so the zone ages. The resolver may be refreshing such a name, so it is asked again
/// after 1 s, 2 s and so on up to `--min-ttl`, and then from 1 s again. A new name that comes only
/// in such answers is stale from the start.
///
/// # Overriding an outside name
///
/// An override must stay on its island. But if the resolver itself asks a gateway about the name,
/// it may get the override and hand that back as the real answer. These rules keep it from other
/// islands:
///
/// - An answer that consists of the override's records is not stored. Nor is one of its earlier
///   records, for their TTL and one day more. If the real name moves to such an address, that type
///   fails for that long once the override has ended.
/// - `override set` therefore fetches the real name first, for up to 3 s. If that fails, other
///   islands' tickets for it end as `refused`.
/// - If you pin a name to its real address, other islands keep that address. It stays fresh while
///   the resolver answers every fetched type, and denies one with the SOA of the name's real zone.
///   Otherwise it ages.
/// - An override denies the name's other types. Such a denial is known by the gateway's SOA, and
///   counts as a failure to fetch that type. While a name is overridden, so does a denial with no
///   SOA.
///
/// # Refreshing
///
/// - In the last two hours: when its TTL ends, or after `--min-ttl` if that is longer.
/// - Earlier: after a quarter of the time since those two hours ended, if that is longer still.
/// - Never, as it was preloaded or came with another; and in any case: within a quarter of the
///   staleness bound.
///
/// An island reports each name that its hosts use to the resolver's island, once an hour, while a
/// reply could come within the hour. The first lookup after a long pause gets the held records,
/// with their true age, and causes a new look. Over a round trip of ten minutes or more, changes
/// that no host waits for leave together, once a minute.
///
/// A new leader looks at every name once, and idle names have places of their own. A set in another
/// order is no change. A set that has lost or gained a record replaces the held one. If one type
/// fails, only that type is asked for again until the name is due. A type that has never had a
/// reply is tried on the side, so it holds up no other.
///
/// When an alias moves, its new target is looked up first, even if it is held. While that target
/// fails or finds no room under `--max-names`, the old alias is served and ages, until the target
/// is given up. So it is when an alias becomes a plain name whose A fails.
///
/// - A resolver's stale answer counts only if the other address has no better one. While its first
///   address is silent, that is tried only once a minute.
///
/// # Limits
///
/// - Queries at once for one resolver, by default: 80 for new names, 32 for sound and 16 for
///   failing ones.
@NullMarked
package interisland.external.resolver;

import org.jspecify.annotations.NullMarked;
