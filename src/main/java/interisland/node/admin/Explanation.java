package interisland.node.admin;

import interisland.dns.Name;
import interisland.node.gateway.Island;
import interisland.replication.partial.ask.Misses;
import interisland.replication.partial.ask.Sources;
import interisland.zone.Claim;
import interisland.zone.Zone;
import interisland.zone.Zones;
import interisland.zone.lookup.Answer;
import interisland.zone.lookup.Delegations;
import interisland.zone.lookup.Expectation;
import interisland.zone.lookup.LocalZones;
import interisland.zone.lookup.Lookup;
import interisland.zone.lookup.Overrides;
import interisland.zone.lookup.UnknownCuts;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.xbill.DNS.Type;

/** Says why a lookup gives what it does. It runs on the state loop, and changes nothing. */
final class Explanation {
  /**
   * Where one name of a chain of aliases belongs.
   *
   * @param held how its zone is held, in words
   */
  record Step(
      Name name,
      @Nullable Name suffix,
      @Nullable String island,
      @Nullable Name zone,
      String held) {}

  record Verdict(String reason, @Nullable String remedy) {}

  private static final String SEE_ALARM = "Do what the zone's alarm in `interisland status` says.";
  private static final String RESUME =
      "Repeat any `hide` given since the backup, then run `interisland resume`.";

  final Answer answer;
  private final Island island;
  private final Zones zones;
  private final int type;

  Explanation(Island island, Name name, int type) {
    this.island = island;
    this.type = type;
    zones = island.state().zones().snapshot();
    answer = Lookup.answer(zones, name, type, island.state().clock().now());
  }

  List<Step> steps() {
    return answer.chain().stream().map(this::step).toList();
  }

  private Step step(Name name) {
    Claim claim = zones.claim(name);
    Zone zone = zoneOf(name);
    String owner = zone != null ? zone.info().origin() : claim != null ? claim.island() : null;
    if (zone != null && (Overrides.areIn(zone) || isBuiltIn(zone))) {
      owner = island.state().island();
    }
    return new Step(
        name,
        claim == null ? null : claim.suffix(),
        owner,
        zone == null ? null : zone.apex(),
        zone == null ? "no zone is known here" : held(zone));
  }

  /** The zone that the name is read from, or must come into. */
  private @Nullable Zone zoneOf(Name name) {
    int asked = name.equals(answer.last()) ? type : Type.CNAME;
    Answer own = Lookup.answer(zones, name, asked, island.state().clock().now());
    return (own.status() == Answer.Status.MISS || own.zones().isEmpty())
        ? Misses.source(zones, Misses.anchor(zones, name, asked))
        : own.zones().getFirst().zone();
  }

  private String held(Zone zone) {
    if (Overrides.areIn(zone)) {
      return "overridden on this island";
    }
    if (isBuiltIn(zone)) {
      return "built in, for private names";
    }
    if (!isOwn(zone)) {
      return zone.whole()
          ? "held whole"
          : Delegations.isResolvers(zone)
              ? "fetched name by name, through that island's resolver"
              : "fetched name by name";
    }
    String how =
        !zone.whole()
            ? "fetched name by name from the resolver"
            : island.upstream().follows(zone.apex())
                ? "copied from a primary"
                : "this island's own";
    return island.feeds().isHidden(zone.apex()) ? how + ", hidden from other islands" : how;
  }

  Verdict verdict() {
    Name name = answer.last();
    Zone zone = zoneOf(name);
    return switch (answer.status()) {
      case MISS -> miss(name, zone);
      case OK -> endsAtAlias() ? brokenChain() : found(zone);
      case NXDOMAIN -> absent(name + " does not exist", zone);
      case NODATA -> absent(name + " has no record of type " + Type.string(type), zone);
      case REFUSED -> homeless(name);
      case AWAITS_RESUME ->
          new Verdict("The name is overridden, and this island has been restored.", RESUME);
      case TOO_LONG ->
          new Verdict(
              "A DNAME would make the name longer than 255 bytes.", "Shorten that DNAME's target.");
      case REFERRAL ->
          new Verdict(
              name + " is delegated to other servers, and no resolver can fetch it.",
              "At the island that delegates it, add the child zone with `zone add` or `primary add`, or name a resolver for '.'.");
      case UNKNOWN_TYPE ->
          new Verdict(
              "The name came from a resolver, which is not asked for type "
                  + Type.string(type)
                  + " or failed for it.",
              "At the resolver's island, see `resolver list --json`, and repeat `resolver add` with `--types`.");
    };
  }

  private boolean endsAtAlias() {
    return type != Type.CNAME
        && type != Type.ANY
        && !answer.records().isEmpty()
        && answer.records().getLast().type() == Type.CNAME
        && answer.records().stream()
            .noneMatch(record -> record.type() == type && record.owner().equals(answer.last()));
  }

  private Verdict brokenChain() {
    Name target = Name.fromWire(answer.records().getLast().data(), 0);
    Answer rest = Lookup.answer(zones, target, type, island.state().clock().now());
    return rest.status() == Answer.Status.REFUSED
        ? homeless(target)
        : new Verdict(
            "Its aliases loop, or are too many to follow, at " + target + ".",
            "Point one of them at a name that has records.");
  }

  private Verdict found(@Nullable Zone zone) {
    if (answer.stale()) {
      return new Verdict(
          "It is answered, but marked stale: its origin has not confirmed it within the zone's bound.",
          "`interisland plan` shows the next contact. If one has passed, see the alarms here and at that island.");
    }
    return (zone != null && Overrides.areIn(zone))
        ? new Verdict(
            "It is answered from an override.",
            "`interisland override remove " + answer.last() + "` ends that.")
        : new Verdict("It is answered from what this island holds.", null);
  }

  private Verdict absent(String fact, @Nullable Zone zone) {
    if (zone == null || isBuiltIn(zone)) {
      return new Verdict(
          fact + ". It is a private name, which is never asked of another island.",
          "Give it records with `interisland override set`.");
    }
    if (Overrides.areIn(zone)) {
      return new Verdict(
          fact + " in its override, which replaces every type.",
          "Change it with `interisland override set`.");
    }
    if (Delegations.isResolvers(zone)) {
      return new Verdict(
          fact + ", says the resolver of " + zone.info().origin() + ".",
          "Check the spelling. To give it records here alone, use `interisland override set`.");
    }
    String where =
        isOwn(zone)
            ? (island.upstream().follows(zone.apex())
                ? "at its primary"
                : "with `interisland update`")
            : "at " + zone.info().origin();
    return new Verdict(
        fact + " in the zone " + zone.apex() + " as it is held here.",
        "Check the spelling, or add it "
            + where
            + "."
            + (isOwn(zone) ? "" : " A zone that is hidden there looks the same."));
  }

  private Verdict homeless(Name name) {
    Claim claim = zones.claim(name);
    return claim == null
        ? new Verdict(
            name + " is under no island's suffix.",
            "For outside names, give one island the suffix '.' with `party add`, and run `resolver add . ADDRESS` there.")
        : new Verdict(
            "The suffix is " + claim.island() + "'s, which has no zone for the name.",
            "At "
                + claim.island()
                + ", run `zone add FILE`, or `resolver add "
                + claim.suffix()
                + " ADDRESS`.");
  }

  private boolean isOfUnknownSite(Name name) {
    Claim claim = zones.claim(name);
    return claim != null
        && island.directory().federation().excerpt() != null
        && island.directory().federation().deeds().at(claim.suffix()) == null;
  }

  private Verdict miss(Name name, @Nullable Zone zone) {
    Name anchor = Misses.anchor(zones, name, type);
    String origin = Misses.islandOf(zones, anchor);
    boolean own = island.state().island().equals(origin);
    if (own && island.suffixes().awaitsOrder(zone == null ? name : zone.apex())) {
      return new Verdict(
          "This island has been restored, and does not serve its own zones yet.", RESUME);
    }
    if ((Misses.isAwaited(zones, anchor) && island.directory().awaitsJoins())
        || (own && Misses.awaitsCuts(zones, anchor) && island.directory().mayLackSites())) {
      return new Verdict(
          "It may belong to a site that joined after this island's backup.",
          "See the alarm `awaits-joins` in `interisland status`.");
    }
    List<Name> catalogs = island.suffixes().unreadCatalogs();
    if (own && Misses.awaitsCuts(zones, anchor) && !catalogs.isEmpty()) {
      return new Verdict(
          "It may belong to a zone that the catalog %s gained after this island's backup."
              .formatted(catalogs.getFirst()),
          "Have its primary give the catalog and every member; see `interisland primary list`. To go on without them, run `interisland rewind %s`."
              .formatted(catalogs.getFirst()));
    }
    if (origin != null && island.feeds().awaitsAdoption(origin)) {
      return new Verdict(
          origin + " was restored or rebuilt, and nothing is taken from there until it is adopted.",
          "Run `interisland adopt " + origin + "`.");
    }
    if (UnknownCuts.awaitsCaveat(zones, anchor)) {
      return new Verdict(
          "The zone here lacks it, but "
              + origin
              + " may yet get it from a primary, or from a site that a restore forgot.",
          "See the alarms in `interisland status` at " + origin + ".");
    }
    if (Misses.awaitsCuts(zones, anchor)) {
      return new Verdict(
          "The zone here lacks it, but "
              + origin
              + " may have a zone in between that is not known here yet.",
          "Wait for the link to "
              + origin
              + ". If the suffix is moving or closed there, finish the move or publish it.");
    }
    if (Misses.isAwaited(zones, anchor) && isOfUnknownSite(anchor)) {
      return new Verdict(
          "It may belong to a site that is not known here, so " + origin + " is asked first.",
          "Wait for the link to " + origin + ".");
    }
    if (Misses.isAwaited(zones, anchor)) {
      return new Verdict(
          "There is nobody to ask yet: its zone is moving between two islands, or its island has closed the suffix.",
          "To finish a move, add the zone's last export at the new island. Otherwise see `interisland status` at "
              + origin
              + ".");
    }
    if (zone != null && !isOwn(zone) && island.suffixes().barsReplicasOf(zone.info().origin())) {
      return new Verdict(
          "This island has been restored, and does not serve its replicas yet.",
          RESUME
              + " To serve only that origin's zones, run `interisland serve-stale "
              + zone.info().origin()
              + "`.");
    }
    if (zone != null && (zone.info().unsound() || zone.info().barred())) {
      return new Verdict(
          "Its zone is withheld, as "
              + (zone.info().unsound()
                  ? "its records do not fit their digest."
                  : "a later serial of it may have been shown."),
          SEE_ALARM);
    }
    if (zone != null && island.feeds().isForked(zone.apex())) {
      return new Verdict(
          "The zone's history at "
              + origin
              + " no longer fits ours, so nothing more is taken from there.",
          SEE_ALARM);
    }
    if (own) {
      return island.partials().isBeingResolved(name, type)
          ? new Verdict(
              "The resolver has been asked, and has given no sound reply yet.",
              "If this lasts, see `interisland resolver list`, and try the name at the resolver itself.")
          : new Verdict(
              name + " is not held, and is not being fetched.",
              "Look it up, or `interisland preload` it. If that is refused, it has kept failing or the resolver's zone is full.");
    }
    Expectation expected = island.partials().expectedAt(name, type);
    boolean behind = Misses.isWithheld(zone, name);
    boolean coming = behind || island.partials().isComing(name, type);
    Sources.Report source =
        island.partials().sources().report(Objects.requireNonNullElse(origin, Claim.NOBODY));
    String from = source.source().equals(origin) ? origin : source.source() + ", for " + origin;
    String reason =
        behind
            ? "Its zone has yet to catch up with " + origin + "."
            : name
                + (coming
                    ? " is not held yet. It is awaited from " + from + "."
                    : " is not held, and no request for it is open.")
                + (source.whyNoHub() == null ? "" : " No hub is asked: " + source.whyNoHub() + ".");
    if (expected.linkSilent()) {
      return new Verdict(
          reason + " The way there is silent, though the plan has it open.",
          "Mend the link that `interisland status` names. Requests wait, and are not lost.");
    }
    if (expected.at().isEmpty()) {
      return new Verdict(
          reason + " The plan has no way there and back.",
          "Add contacts with `interisland plan replace`.");
    }
    return new Verdict(
        reason,
        (coming ? "Wait: the reply is expected at " : "Look it up: the reply would come at ")
            + expected.text()
            + "."
            + (behind
                ? ""
                : " To have names before they are needed, use `interisland preload`"
                    + ((zone == null || Delegations.isResolvers(zone))
                        ? "."
                        : " or `interisland subscribe " + zone.apex() + "`.")));
  }

  private boolean isOwn(Zone zone) {
    return zone.info().origin().equals(island.state().island());
  }

  private static boolean isBuiltIn(Zone zone) {
    return zone.info().origin().equals(LocalZones.ORIGIN);
  }
}
