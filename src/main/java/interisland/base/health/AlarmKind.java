package interisland.base.health;

import java.util.Locale;

/** Every kind of alarm. The manual's page of alarms is made from this list. */
public enum AlarmKind {
  ASTRAY(
      "A gateway's state [differed from the"
          + " majority's](../design/cluster.md#comparing-states). It is refilled unaided, and the"
          + " alarm stays for ten minutes",
      "Report it, with the gateway's log and its `set-aside/`"),
  AWAITS_CATALOG(
      "This island was restored, and may have forgotten members of a catalog. Its zones are published once it has them all",
      "[Bring the primary back, or go on without it](../guide/runbooks.md#after-a-restore)"),
  AWAITS_JOINS(
      "This island was restored, and may have forgotten sites of a fleet. Names that its zones lack miss, and they are not published",
      "[Bring the named parties in reach, or go on without them](../guide/runbooks.md#resume-a-headquarters)"),
  AWAITS_NEIGHBOURS(
      "This island was restored and resumed. Its zones answer here, but are not published until its neighbours have said which ones they saw hidden",
      "[Bring the named islands in reach, or go on without them](../guide/runbooks.md#publish-after-a-restore)"),
  AWAITS_RESUME(
      "This island was restored, salvaged or rebuilt. Its zones and replicas miss, and its"
          + " overridden names fail",
      "[Resume it](../guide/runbooks.md#resume)"),
  AWAITS_SIGNER(
      "A signed zone waits for its next version, after a restore or a move",
      "[Sign the zone again](../guide/runbooks.md#sign-a-restored-zone-again)"),
  BAD_BUNDLES(
      "Bundles are malformed, fail authentication or come from an unknown node; or a"
          + " neighbour has no key",
      Shared.KEYS,
      true),
  BAD_CONFIG(
      "An edit has made the config, or a file that it names, unusable. The running node"
          + " keeps what it had",
      "Mend the file; `interisland check` tries it",
      true),
  BAD_LETTER(
      "An authentic message could not be used, so its reader starts afresh", Shared.VERSIONS, true),
  CANNOT_SEND(
      "A neighbour has no address, or the network refuses it",
      "Check [neighbours] in the config, and the machine's routes",
      true),
  CATALOG_MEMBER_IGNORED(
      "A catalog's member is here already, or is under no suffix of this island",
      "Take it out of the catalog, or remove the zone that is here"),
  CATALOG_REMOVAL_HELD(
      "Most of a catalog's members have left it, and their removal waits for you",
      "Mend the catalog, or give the order that the alarm names"),
  CERTIFICATE_EXPIRES(
      "A gateway's certificate in `[peer_tls]` expires within 30 days, or in a planned blackout that begins by then",
      "Put a renewed one in the secrets file; a running gateway takes it on",
      true),
  CHECKPOINT_FAILED("A checkpoint could not be written", Shared.DISK, true),
  CONFIG_IGNORED(
      "The config differs from what is in force",
      "Restart the node, or give the order that the alarm names"),
  CUSTODY_FULL(
      "As many packets wait here as [the limit](limits.md#sizes-and-counts) allows",
      "Check the links towards that island; it clears as they drain",
      true),
  DIRECTORY_REJECTED(
      "A statement about parties or contacts did not verify, or was not its signer's to" + " make",
      Shared.KEYS,
      true),
  DIRECTORY_UNANSWERED(
      "A party has not acknowledged the directory's news for two hours or more",
      "Check that party and the links to it"),
  DISK_FAILED(
      "A gateway's disk fails, so it takes no part in the log",
      "Make room on the disk, or replace it"),
  DISK_FULL("A relay has no room for more packets", Shared.DISK, true),
  DISK_NEARLY_FULL(
      "A gateway's [disk is nearly full](../design/cluster.md#a-full-disk), so it refuses"
          + " updates and new tickets",
      Shared.DISK,
      true),
  DISK_SLOW(
      "A gateway's disk hangs, or its syncs have been slow for 10 s",
      "Find what else uses the disk of its data folder, or replace that disk",
      true),
  ENTRY_FAILED(
      "A gateway cannot get past [a command that"
          + " fails](../design/cluster.md#a-command-that-fails)",
      "If it lasts and all gateways say so, stop each and run `interisland skip`. Report it"),
  ENTRY_SKIPPED("The island gave up a command within the last day", "Keep the log, and report it"),
  FEED_BEHIND(
      "An origin is heard again after `link-silent` or `island-silent`, and its zones are not current yet",
      "Wait for the backlog to arrive"),
  FEED_REJECTED(
      "A feed's message did not verify or apply, so the session starts again",
      "If it recurs, keep the log and report it"),
  FEED_STALLED(
      "Zones are behind, and nothing has come for them in three planned round trips",
      "Read the alarms of the origin, and of each hub on the way"),
  FOREIGN_CLUSTER("A peer belongs to another cluster", "Empty the wrong node's folder"),
  FOREIGN_ZONE(
      "An island replied for a zone that is not under its suffixes here, and no move"
          + " explains it",
      "Compare the suffixes in `interisland party list` at both islands",
      true),
  FORKED_HISTORY(
      "An origin [went back in time](../design/feeds.md#an-origin-that-goes-back), and"
          + " lacks changes or zones that are held here",
      "Find out why, and then [adopt it](../guide/runbooks.md#another-island-was-restored)"),
  FORMED_AGAIN(
      "This island was formed as a new one, but another knew it before. Its own zones are"
          + " held back",
      "Follow [the runbook](../guide/runbooks.md#an-island-was-formed-again-by-mistake)"),
  GATEWAY_DOWN("A member has not been heard for 3 s", "Start it, or replace it"),
  HISTORY_HELD(
      "Over 1 GiB of history is kept for a subscriber, or any for one that has been silent"
          + " for 30 days, and no planned blackout explains that",
      "If the subscriber is gone, dismiss it at its upstream"),
  ISLAND_SILENT(
      "A followed origin's heartbeat, sent 6 minutes after its last word (2 hours, through"
          + " a hub), is a minute overdue. This finds a cut beyond a relay",
      "Check that island and the links to it"),
  LINK_CAPPED(
      "A contact's `max_bytes_per_day` holds back messages. The alarm says which",
      "Wait, raise the cap, or replicate less over that link"),
  LINK_DOWN(
      "One of several links to a neighbour answers no probes. Another is used, if one works",
      "Check that link's modem, and its addresses at both ends"),
  LINK_LOSSY(
      "The link to a neighbour carries under half of the plan's rate, or over half of 2,048 packets to it were lost, with hundreds still to be"
          + " delivered. It clears with a better sample, or once little is left and most packets"
          + " arrive",
      "Check the link, and whether the plan's rate is too high for it"),
  LINK_SILENT(
      "A neighbour has not answered when the plan says that it could, or its disk is nearly"
          + " full",
      "Check the link and the neighbour, or correct the plan"),
  LINK_VERSION(
      "A neighbour speaks [another version](../design/links.md#versions) of the links",
      "Upgrade the party that the alarm names"),
  MEMBERS_DIFFER(
      "Gateways' states differ, no majority agrees, and [what differs is"
          + " refused](../design/cluster.md#comparing-states)",
      "Start any member that is down. If it lasts, decide which gateways are right. If they"
          + " are a majority, empty the others' folders and start them. Of two, remove the wrong"
          + " one; the other then answers from its state, right or not. Otherwise"
          + " [salvage](../guide/runbooks.md#carry-on-from-a-lone-survivor) from one"),
  MISSES_UNANSWERED(
      "An origin has answered no outstanding name in three planned round trips",
      "Read the origin's alarms, and check the links to it"),
  PINNED_MISSING(
      "A preloaded name is neither held nor on its way. It is asked for again each day",
      "See why with `lookup NAME --explain`. Mend that and repeat the `preload`, or give `names drop NAME`"),
  NEW_EPOCH(
      "An origin was restored or rebuilt. Its zones are served as they were",
      "[Adopt it](../guide/runbooks.md#another-island-was-restored), at hubs first"),
  NO_KEY("Messages wait for an island that has no key here", Shared.KEYS, true),
  NO_LEADER(
      "For 10 s a gateway has known no leader",
      "Check that a majority runs, and that the gateways reach each other"),
  NO_MAJORITY(
      "Half of the members or more are down, so every lookup is refused",
      "Start them. If they are lost,"
          + " [salvage](../guide/runbooks.md#carry-on-from-a-lone-survivor)"),
  NOT_A_MEMBER("The island does not list this gateway", "Add it, or stop it"),
  NOT_ANSWERING(
      "For 10 s a gateway has been unable to prove that it is current",
      "Check that the gateways reach each other, by UDP as well as TCP"),
  OLD_EPOCH(
      "Another island has met a later epoch of this one",
      "Restore this island from a backup, with --after-epoch and that number",
      true),
  OLDER_SERIAL(
      "A zone has an older serial than this island has shown, so its names miss",
      "[Raise the serial at the"
          + " origin](../guide/runbooks.md#a-zone-is-held-back-for-its-serial)"),
  PEER_ADDRESS(
      "A member speaks from an address that this gateway's config does not give for it",
      "If it has moved, correct `[members]`. If that is a copy of the member, stop the copy"),
  PEER_CREDENTIALS(
      "A TLS handshake with a peer was refused", "Give both gateways the same secrets file"),
  PEER_FAMILY(
      "A member has an IPv6 address and this gateway's peer port only IPv4, or the reverse. Lookups here cannot count on that member",
      "Give every gateway `peer = \"[::]:7053\"` with its own port, and restart them one at a time"),
  PEER_LOSSY(
      "The network between two gateways loses packets",
      "Check the cable and the switch port of the gateway that such alarms have in common",
      true),
  PEER_PROTOCOL("A peer's message cannot be read", Shared.VERSIONS, true),
  PLAN_ENDED("The plan has no way left to some island and back", "Give a new contact plan"),
  PRIMARY_BEHIND(
      "A primary's serial is older than ours, or its zone differs at the same serial",
      "[Raise the serial at the"
          + " primary](../guide/runbooks.md#a-zone-is-held-back-for-its-serial)"),
  PRIMARY_UNREACHABLE("A primary did not reply, or a transfer broke off", "Bring the primary back"),
  REPLICA_REPAIRING("A partial replica waits to be sent afresh", "Wait for the next round trip"),
  RESOLVER_FAILING(
      "The recursive resolver for [outside names](../guide/outside-names.md) fails",
      "Check the resolver"),
  RESOLVER_FULL(
      "A resolver's zone holds as many names as it may", "Raise its limit, or drop names"),
  ROLLED_BACK(
      "Another island remembers what this one has forgotten",
      "Back up and [restore](../guide/runbooks.md#restore), so that serials and tickets"
          + " cannot repeat"),
  SERIAL_CEILING(
      "A zone's serial is near [its ceiling](../guide/runbooks.md#serials), past which"
          + " updates are refused",
      "Take a backup with `--supersede`"),
  SERIALS_SKIPPED(
      "Within the last day, a full copy took the place of serials, and no order is known to explain it",
      "The zone is current. Upgrade the islands that have had it"),
  SHORT_OF_CPU(
      "A gateway's threads have often had to wait for a core for 15 s",
      "Raise its CPU quota, or move other work off its machine",
      true),
  SIGNATURES_EXPIRE(
      "A signature in an own zone has expired, or [would expire in a planned"
          + " blackout](dns.md#signatures-in-a-blackout)",
      "Sign the zone again, for longer"),
  STREAM_GAP(
      "For three planned round trips, an island's messages have waited behind a missing"
          + " fragment",
      "Check the links from that island"),
  SUFFIX_CLOSED(
      "Nothing under a suffix leaves this island",
      "[Open it](../guide/hiding.md#open-a-closed-suffix)"),
  SUFFIX_UNOFFERED(
      "At an authority: the entries give a suffix to an island, but no offer to it stands",
      "[Give the order again](../guide/moving.md#if-an-offer-is-overtaken)"),
  SUFFIX_VACANT(
      "At an authority: a deed went to an island that was removed meanwhile",
      "Give `party add` again, with the entry of the island that is to have the suffix"),
  TICKET_JOURNAL(
      "The files in `tickets/` cannot be used, so tickets are slower",
      "Check that folder and its disk"),
  TRANSFER_FAILED(
      "A primary refused, or sent a bad record, a broken catalog or an IXFR that could not be taken",
      "Check the key, and the zone at the primary. If an IXFR keeps failing, `rewind` skips forwards to the newest serial"),
  UNACKNOWLEDGED(
      "For three planned round trips, our messages to an island have gone unacknowledged",
      "Check that island and the links to it"),
  UNDELIVERABLE(
      "Packets are for an unknown node, or go in circles because plans differ. Circles are"
          + " expected for an hour after a new plan",
      "Compare the parties and plans at both ends"),
  UNKNOWN_KEY(
      "Messages come under a key that is not listed here. They come again once it is",
      Shared.KEYS,
      true),
  UNKNOWN_PARTY(
      "Messages come from an island that is not listed here. They come again once it is",
      Shared.KEYS,
      true),
  UNTRUSTED_FOLDER(
      "A gateway's folder is empty, damaged or old",
      "It mends itself if a majority is running. Otherwise `vouch` for a folder that was"
          + " only moved, `salvage` a damaged one, or `restore` a backup"),
  FIRST_START(
      "A gateway that has just been formed or restored has not heard every member",
      "Start the members that it names, or [begin without"
          + " them](../guide/deployment.md#5-start-on-every-machine)"),
  UPGRADE_HELD(
      "A gateway has had a new package for ten minutes, and still runs the earlier version",
      "[Install the package](../guide/upgrading.md) on the members that it names,"
          + " or mend or remove them"),
  WITHHELD(
      "This island was restored, and some of an origin's zones have not been confirmed" + " since",
      "Wait, or order `serve-stale`"),
  WRONG_CLOCK(
      "A gateway's clock differs from the island's time, or was set forward",
      "[Set it right, or accept it](../guide/clocks.md)"),
  ZONE_AWAITED(
      "A zone has come to this island with its suffix, and its names miss",
      "[Add it, or give it up](../guide/moving.md)"),
  ZONE_MOVED(
      "An own zone is from before its suffix moved, so it is only kept for export",
      "[Finish the move](../guide/moving.md). If the suffix has come back, `zone remove`"
          + " this copy and `zone add` the other island's export"),
  ZONE_STOPPED(
      "A zone [cannot take its next transaction](../design/feeds.md#a-zone-that-stops), or its copy would skip serials",
      "`refill --retry ZONE` tries at once, and `refill ZONE` skips the serials"),
  ZONE_UNSOUND(
      "A zone [does not fit its digest](../design/cluster.md#comparing-states)",
      "Restart each gateway, which rebuilds it from the disk. If the alarm stays, [replace"
          + " the zone](../guide/runbooks.md#replace-an-unsound-zone). Test the machine's memory");

  /** Remedies that several kinds have. */
  private static final class Shared {
    static final String KEYS =
        "Compare `interisland party export` at both sites, and mend the one that is wrong"
            + " with `interisland party add`. Other keys for a known party need"
            + " `--replace-keys --local`";
    static final String VERSIONS =
        "Compare the versions that both sides run. If it recurs, keep the log and report it";
    static final String DISK = "Free space on the disk of its data folder, or replace that disk";
  }

  private final String word = name().toLowerCase(Locale.ROOT).replace('_', '-');

  /** What is wrong, in Markdown. */
  final String meaning;

  /** What the operator should do, in Markdown. */
  final String remedy;

  /** Whether each alarm of this kind ends with the remedy, since its cause does not give one. */
  private final boolean appended;

  AlarmKind(String meaning, String remedy) {
    this(meaning, remedy, false);
  }

  AlarmKind(String meaning, String remedy, boolean appended) {
    this.meaning = meaning;
    this.remedy = remedy;
    this.appended = appended;
  }

  String withRemedy(String cause) {
    return appended ? cause + ". " + remedy : cause;
  }

  /** The word that operators see, such as {@code forked-history}. */
  @Override
  public String toString() {
    return word;
  }
}
