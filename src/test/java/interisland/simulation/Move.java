package interisland.simulation;

import static java.util.Objects.requireNonNull;

import interisland.base.codec.Sha256;
import interisland.base.health.AlarmKind;
import interisland.base.health.Refusal;
import interisland.dns.Name;
import interisland.dns.Rr;
import interisland.dtn.directory.DirectoryCommand;
import interisland.external.resolver.OutsideCommand;
import interisland.federation.Federation;
import interisland.federation.Party;
import interisland.node.gateway.Island;
import interisland.origin.zones.OwnZoneCommand;
import interisland.replication.feed.model.FeedCommand;
import interisland.zone.Zone;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A zone moves from island to island, and often back. The authority may choose the next island
 * before the last has the zone. Each operator does what that island's alarms ask for, in any order.
 * Clients go on updating the zone wherever it is an island's own. Islands hold hundreds of names
 * under its wildcard, so that one update keeps their links busy.
 */
final class Move implements Story {
  /** More than one reply can carry the changes of. */
  private static final int HELD_NAMES = 1200;

  private final SideZones zones;
  private final List<Site> sites;
  private final Site home;
  private final Name apex;
  private final Name www;
  private final Name wildcard;
  private final boolean hasParent;
  private final boolean hides;

  /** Whether operators carry deeds in exports, and add the zone before its papers come. */
  private final boolean hurries;

  private final MoveWatch watch;
  private final MovedSecrets secrets;
  private final MovedSerials serials;

  /** The records that an island acknowledged, and that nobody deletes. */
  private final List<Rr> saved = new ArrayList<>();

  /** The last version, if its island had to remove it before another had it. */
  private @Nullable Zone exported;

  private Site source;
  private Site target;
  private int serial = 1000;
  private int written;
  private boolean closed;
  private boolean openedEarly;

  Move(SideZones zones) {
    this.zones = zones;
    sites = zones.world.sites();
    home = zones.pick(sites);
    apex = SideZones.name("mover.town", home);
    www = Workload.below("www", apex);
    hasParent = zones.random.nextBoolean();
    wildcard = Workload.below("*", apex);
    hides = zones.random.nextInt(4) == 0;
    hurries = zones.random.nextInt(3) == 0;
    watch = new MoveWatch(zones, apex, www, wildcard);
    secrets = new MovedSecrets(zones, apex, www);
    serials = zones.watchSerials(apex);
    source = home;
    target = home;
  }

  static Name savedNames(Name apex) {
    return Workload.below("saved", apex);
  }

  @Override
  public void order() {
    List<Runnable> steps = stepsLeft();
    int draw = zones.random.nextInt(12);
    if (draw < 2) {
      zones.changeSubscription(apex);
    } else if (draw < 4 && hides) {
      watch.mayHaveEnded();
      serials.maySkip();
      sites.stream()
          .filter(this::holds)
          .forEach(zones.random.nextInt(5) > 0 ? secrets::hide : this::publish);
    } else if (draw > 8 && hurries && deedForTarget().isPresent()) {
      deedForTarget().ifPresent(this::carryDeed);
    } else if (steps.isEmpty() || draw == 4) {
      chooseTarget();
      stepsLeft().stream().findFirst().ifPresent(Runnable::run);
    } else {
      zones.pick(steps).run();
    }
  }

  /** The directory of an island that has the deed, while that is on its way to the target. */
  private Optional<Federation> deedForTarget() {
    return sites.stream()
        .flatMap(site -> zones.island(site).stream())
        .map(island -> island.directory().federation())
        .filter(known -> target.name().equals(known.holder(apex)) && !holds(target))
        .skip(1) // a deed that only its giver has could be lost with that island's disks
        .findFirst();
  }

  /** The deed comes in an export, ahead of its papers. */
  private void carryDeed(Federation export) {
    zones.order(target, new DirectoryCommand.Introduce(export, true, true));
  }

  private void chooseTarget() {
    Site last = source;
    source = target;
    target =
        !last.equals(source) && zones.random.nextBoolean()
            ? last
            : zones.pick(sites.stream().filter(site -> !site.equals(source)).toList());
    serial = zones.random.nextInt(5) == 0 ? 1 : serial + 1000;
    zones.referee.note(apex + " is to move to " + target.name());
  }

  @Override
  public void use() {
    switch (zones.random.nextInt(7)) {
      case 0 -> watch.ask(www);
      case 1 -> watch.ask(Workload.below("new" + zones.random.nextInt(1000), apex));
      case 2 -> preload();
      case 3 -> write(www);
      case 4 -> save();
      default -> write(wildcard);
    }
  }

  @Override
  public void collect() {
    watch.collect();
  }

  @Override
  public boolean repeatOrders(Site restored) {
    return zones.island(restored).isPresent() && (!holds(restored) || secrets.repeatAt(restored));
  }

  private void write(Name owner) {
    for (Site site : sites) {
      Rr record = zones.newAddress(owner);
      secrets.note(site, record);
      zones.write(site, apex, record, () -> {});
    }
  }

  private void save() {
    for (Site site : sites) {
      Rr record = zones.newAddress(Workload.below("n" + ++written, savedNames(apex)));
      zones.write(site, apex, record, () -> saved.add(record));
    }
  }

  private void preload() {
    List<Name> names =
        IntStream.range(0, HELD_NAMES).mapToObj(i -> Workload.below("h" + i, apex)).toList();
    zones.order(zones.pick(sites), new OutsideCommand.Preload(names, false));
  }

  @Override
  public Optional<String> owed() {
    List<Runnable> steps = stepsLeft();
    if (holds(target) && zones.own(target, apex).isPresent() && secrets.isHiddenAt(target)) {
      steps.add(() -> publish(target));
    }
    if (!steps.isEmpty() || !sites.stream().allMatch(this::knowsTheTargetHoldsIt)) {
      steps.forEach(Runnable::run);
      return Optional.of(apex + " never finishes its move to " + target.name());
    }
    if (!closed) {
      zones.write(target, apex, zones.newAddress(www), () -> closed = true);
      return Optional.of(apex + " takes no update at " + target.name());
    }
    zones.rewindIfBarred(apex);
    return zones.owedEverywhere(target, apex, www).or(this::lostUpdate).or(watch::owed);
  }

  /** Two islands that both took updates, or a hand-over of an earlier version, would lose one. */
  private Optional<String> lostUpdate() {
    Zone zone = zones.own(target, apex).orElse(null);
    return saved.stream()
        .filter(record -> zone == null || !zone.at(record.owner()).contains(record))
        .filter(_ -> !zones.hasRestored())
        .findFirst()
        .map(record -> record + " was saved, and never comes to " + target.name());
  }

  private boolean holds(Site site) {
    return holderKnownTo(site).equals(Optional.of(site.name()));
  }

  private boolean knowsTheTargetHoldsIt(Site site) {
    return holderKnownTo(site).equals(Optional.of(target.name()));
  }

  private Optional<String> holderKnownTo(Site site) {
    return zones.island(site).map(island -> island.directory().federation().holder(apex));
  }

  /** The authority's step comes first. */
  private List<Runnable> stepsLeft() {
    List<Runnable> steps = new ArrayList<>();
    zones
        .island(sites.getFirst())
        .map(authority -> changedParties(authority.directory().federation()))
        .filter(file -> !file.parties().isEmpty())
        .map(file -> new DirectoryCommand.Introduce(file, false, false))
        .ifPresent(order -> steps.add(() -> offer(order)));
    if (hasParent && zones.own(home, apex.parent()).isEmpty()) {
      steps.add(() -> zones.require(home, apex.parent(), 1, apex + " 300 IN NS ns.nowhere."));
    }
    for (Site site : sites) {
      zones.island(site).flatMap(island -> stepAt(site, island)).ifPresent(steps::add);
    }
    return steps;
  }

  private Optional<Runnable> stepAt(Site site, Island island) {
    boolean holds = site.name().equals(island.directory().federation().holder(apex));
    if (island.suffixes().isOutdated(apex)) {
      Zone copy = island.state().view().zones().get(apex);
      if (holds && copy != null && serials.isLast(copy) && hasLostItsPromise(island)) {
        return Optional.of(() -> exportAndRemove(site, copy));
      }
      // Otherwise only a restore can bring a suffix back without its zone, and an island that has
      // forgotten its deed cannot tell what that named.
      // A restore can also make the new island begin with another version.
      boolean forced =
          (zones.hasRestored() && (holds || island.feeds().isUnchecked(apex)))
              || island.feeds().isUnpromised(apex);
      return Optional.of(
          () ->
              zones.order(
                  site, forced ? new OwnZoneCommand.Remove(apex) : new FeedCommand.Release(apex)));
    }
    if (!holds || !site.equals(target)) {
      return Optional.empty();
    }
    Zone present = island.state().view().zones().get(apex);
    boolean added = present != null && present.info().origin().equals(site.name());
    boolean free = present == null || island.feeds().localPlaces().mayReplaceReplica(apex);
    if (hurries && !added && !zones.hasRestored() && island.feeds().awaitsPapers(apex)) {
      return lastExport().filter(_ -> free).map(export -> () -> zones.add(site, export, true));
    }
    if (island.suffixes().closed().contains(apex)) {
      return Optional.of(() -> open(site));
    }
    return free ? Optional.of(() -> add(island)) : Optional.empty();
  }

  /** Papers name no version if the suffix was opened and passed on ahead of the earlier ones. */
  private boolean hasLostItsPromise(Island holder) {
    return openedEarly
        && !zones.hasRestored()
        && !holder.feeds().awaitsPapers(apex)
        && cannotCheckFiles(holder);
  }

  /** As the refusal of a plain removal advises. */
  private void exportAndRemove(Site site, Zone copy) {
    exported = copy;
    zones.order(site, new OwnZoneCommand.Remove(apex));
  }

  /** With no papers to check it by, the operator must know which island's export is the last. */
  private Optional<Zone> lastExport() {
    return sites.stream()
        .flatMap(site -> zones.own(site, apex).stream())
        .filter(serials::isLast)
        .findFirst();
  }

  /** The order races a change to every held name. */
  private void offer(DirectoryCommand order) {
    write(wildcard);
    zones.order(sites.getFirst(), order);
  }

  /** The order also opens the suffix. */
  private void publish(Site site) {
    openedEarly |=
        site.voters().stream()
            .filter(Machine::serves)
            .anyMatch(machine -> machine.gateway().island().feeds().awaitsPapers(apex));
    secrets.publish(site);
  }

  private void open(Site site) {
    if (secrets.repeatAt(site)) {

      zones.order(site, new FeedCommand.Open(List.of(apex)));
    }
  }

  /** Adds the export that the deed promised. Only a restore can have lost that. */
  private void add(Island taker) {
    boolean awaited = taker.feeds().isAwaited(apex);
    Optional<Zone> export =
        sites.stream()
            .flatMap(site -> zones.own(site, apex).stream())
            .filter(zone -> awaited && isPromised(taker, zone))
            .findFirst();
    if (export.isPresent()) {
      // `zone add` keeps the serial too, unless a later one may have been shown.
      zones.add(target, export.get(), !zones.hasRestored());
    } else if (cannotCheckFiles(taker) && !zones.hasRestored() && serials.hasAnyVersion()) {
      newestExport().ifPresent(zone -> zones.add(target, zone, true)); // as the refusal advises
    } else if (takesAnyFile(taker) || cannotCheckFiles(taker) || zones.hasRestored()) {
      zones.require(
          target,
          apex,
          serial,
          zones.newAddress(www).toString(),
          zones.newAddress(wildcard).toString());
    }
  }

  /** It draws nothing, so that looking does not change the story. */
  private Optional<Zone> newestExport() {
    Stream<Zone> kept =
        zones
            .world
            .machines()
            .filter(Machine::serves)
            .flatMap(
                machine ->
                    Stream.ofNullable(machine.gateway().island().state().view().zones().get(apex))
                        .filter(zone -> zone.info().origin().equals(machine.site.name())));
    return Stream.concat(Stream.ofNullable(exported), kept).filter(serials::isLast).findFirst();
  }

  private boolean cannotCheckFiles(Island taker) {
    return refusalOfAnyFile(taker).filter(why -> why.contains("cannot check")).isPresent();
  }

  /** It does if no zone is awaited, or the suffix moved before it had a zone. */
  private boolean takesAnyFile(Island taker) {
    return refusalOfAnyFile(taker).isEmpty();
  }

  private Optional<String> refusalOfAnyFile(Island taker) {
    try {
      var _ = taker.feeds().isPromised(apex, new byte[Sha256.BYTES], false);
      return Optional.empty();
    } catch (Refusal refusal) {
      return Optional.of(refusal.getMessage());
    }
  }

  private boolean isPromised(Island taker, Zone zone) {
    try {
      return taker.feeds().isPromised(apex, zone.head().digest(), false);
    } catch (Refusal _) {
      return false;
    }
  }

  /** Whether the authority's alarm asks for this island's entry again. */
  private boolean isUnofferedTo(Site site) {
    return sites.getFirst().voters().stream()
        .filter(Machine::serves)
        .flatMap(machine -> machine.alarms().active().stream())
        .anyMatch(
            alarm ->
                alarm.kind().equals(AlarmKind.SUFFIX_UNOFFERED.toString())
                    && alarm.subject().equals(site.name()));
  }

  /** At home the zone needs no suffix of its own. */
  private Federation changedParties(Federation known) {
    List<Party> changed = new ArrayList<>();
    for (Site site : sites) {
      Party old = requireNonNull(known.party(site.name()));
      List<Name> suffixes = new ArrayList<>(site.blueprint.suffixes());
      if (site.equals(target) && !site.equals(home)) {
        suffixes.add(apex);
      }
      if (!suffixes.equals(old.suffixes()) || isUnofferedTo(site)) {
        changed.add(
            new Party(old.name(), old.number(), old.kind(), suffixes, old.keys(), old.authority()));
      }
    }
    return new Federation(changed, List.of());
  }
}
