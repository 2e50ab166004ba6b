/// An island's replicated knowledge of its federation: parties, keys and the contact plan.
///
/// # Statements
///
/// The directory starts as the federation file, and changes by signed statements that pass between
/// neighbours. Of two on one subject, the later stands. An *authority* is an island with `authority
/// = true` in its entry, or if there is none, the island with the lowest number. It may state any
/// party's entry and keys, and the plan. Other parties may state only their own keys, and sign over
/// a suffix that was offered. Mark two authorities, so that either can vouch for the other after a
/// disaster.
///
/// Give `party add`, `party remove` and `plan replace` at an authority. If the file for `party add`
/// has that authority's own entry, keep `authority = true` in it. To give up the role, leave that
/// line out and put the entry last. Removing a party also removes its contacts and the replicas of
/// its zones. No other party may have its number. To add it again, give its entry in a file of its
/// own, and then a plan. An island that was running meanwhile subscribes again by itself. A site
/// does so once headquarters has heard from it, since the removal forgets its address. Its suffix
/// left it and came back, so it raises `zone-moved` and `suffix-closed`, and other islands miss its
/// names until you end both alarms.
///
/// With `--local`, any island takes a change for itself alone, until a newer statement arrives.
/// That moves no suffix. A relay takes edits to its federation file likewise. `directory-rejected`
/// means a forged statement, keys that are out of date here, or two authorities that gave out one
/// number at once. It lasts until that subject is stated again, or a `--local` order is given. If
/// one suffix is given to two islands, by two authorities or by one that was restored, the later
/// order holds at every party.
///
/// A plan of over 32 contacts travels as the links that change, and for each link the later
/// statement stands. It travels whole if most links change. It also does if you give the same plan
/// again, which ends every party's local changes to it. When a party is taken back, only a file
/// with one party's entry takes that party back to older keys.
///
/// A relay that has lost its data, or an island that was restored, learns the plan and the keys
/// from its neighbours. It needs an export only if its key or theirs has been retired since its
/// federation file or backup was written.
///
/// # Limits
///
/// - Keys listed for a party; changes that it may make to them: 4; 1,000.
///
/// # What a site knows
///
/// A site of a fleet holds an *excerpt* of the directory: itself, every party that is not a site,
/// and the sites that it has had to do with. `party list` at a site shows only those. So a join
/// costs the other links nothing, and a site's key rotation waits only for those that know it.
/// Headquarters' own rotation waits for every site. A site learns of another when a host asks for
/// one of its names, when it subscribes to it, or when that site writes to it. From then on it
/// hears of that site's changes.
///
/// The first miss for another site's name therefore takes one more round trip to headquarters. A
/// name may belong to a site that this one has not heard of. It then misses, and never gets a false
/// NXDOMAIN:
///
/// - Suffixes that are under headquarters' own, such as `fleet.` or `.`. A name of an unknown site:
///   misses, since headquarters' zone list marks each site's suffix. A join costs each other link:
///   that mark, under 600 bytes.
/// - Suffixes that have a parent that nobody holds, as `shop17.fleet.` has. A name of an unknown
///   site: misses. So does `www.typo.fleet.`, until headquarters has said that `typo.fleet.` is
///   nobody's. A join costs each other link: nothing.
/// - Suffixes that are top-level names, such as `shop17.`, and nobody holds `.`. A name of an
///   unknown site: does not arise: every site is told of such a site. A join costs each other link:
///   about 1 kB.
/// - Suffixes that lie directly under `arpa.`, `in-addr.arpa.` or `ip6.arpa.`, and are private like
///   `10.in-addr.arpa.` or have no holder above. A name of an unknown site: the same. A join costs
///   each other link: about 1 kB.
/// - A site gets the whole directory once it needs over 256 sites or unknown suffixes, has a second
///   link, or becomes an authority.
/// - Every site is told of a site that has a second link, or whose suffix moves to or from another
///   island.
/// - The three sites with the fastest links also store each join, at under 1.5 kB both ways, or
///   about 3 kB if headquarters holds the suffix above. They give those back to a headquarters that
///   was restored from an older backup, which waits for them.
/// - An island that is formed from a whole federation file takes an excerpt if its only link goes
///   to an authority with over eight such sites. One that was upgraded from 0.4 keeps the whole
///   directory.
/// - To form or repair any other party, use headquarters' `party export`. A site's is refused.
package interisland.dtn.directory;
