package interisland.external.resolver;

import interisland.base.codec.Cbor;
import interisland.base.health.AlarmKind;
import interisland.base.health.Refusal;
import interisland.base.store.Keyspace;
import interisland.base.time.SetBack;
import interisland.cluster.state.LeaderTask;
import interisland.cluster.state.StateContext;
import interisland.cluster.state.StateModule;
import interisland.dns.Name;
import interisland.dns.Serials;
import interisland.external.resolver.OutsideZone.Entry;
import interisland.external.resolver.OutsideZone.Rank;
import interisland.external.resolver.OverrideFilter.Reach;
import interisland.external.xfr.MirroredTable;
import interisland.federation.Federation;
import interisland.origin.serial.Leaps;
import interisland.origin.serial.OwnSerials;
import interisland.replication.partial.Partials;
import interisland.replication.partial.ask.Misses;
import interisland.replication.partial.serve.NameResolver;
import interisland.replication.partial.wire.Turn;
import interisland.zone.Verdict;
import interisland.zone.Zone;
import interisland.zone.journal.Ledger;
import interisland.zone.lookup.Answer;
import interisland.zone.lookup.LocalZones;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.function.ToIntFunction;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.xbill.DNS.Type;

/** The replicated side of an island's ways out. The state loop owns it. */
public final class Outside implements StateModule<OutsideCommand>, NameResolver {
  public static final int MAX_WAYS = 100;
  private static final byte[] LEAD = Keyspace.OUTSIDE.key(4).toBytes();
  private static final long FIRST_LOOK_MS = 3000;
  private static final long POLL_MS = 20;
  private static final int TRIM_AT_ONCE = 500;
  private static final AlarmKind FAILING_ALARM = AlarmKind.RESOLVER_FAILING;
  private static final AlarmKind FULL_ALARM = AlarmKind.RESOLVER_FULL;

  /**
   * How a way out stands.
   *
   * @param names those held or awaited
   * @param failing held names whose last refresh failed
   */
  public record Standing(
      WayOut way, int serial, int names, int failing, @Nullable String trouble) {}

  /** Hears of names as they come and go. */
  interface Watcher {
    default void wanted(Name apex, Name name, Turn turn) {}

    default void used(Name name) {}

    default void dropped(Name apex, Name name) {}
  }

  private final StateContext replica;
  private final OwnSerials serials;
  private final Leaps leaps;
  private final Partials partials;
  private final Supplier<Federation> federation;
  private final Consumer<Name> infoChanged;
  private final MirroredTable<Name, WayOut> ways;
  private final MirroredTable<Name, String> troubles;
  private final Map<Name, OutsideZone> zones = new TreeMap<>();
  private final Rehoming rehoming;
  private final LeaderTask trimming;
  private final LeaderTask handingOver;
  final UseReports uses;
  private Watcher watcher = new Watcher() {};

  private Runnable changed = () -> {};

  /** {@code infoChanged} hears when a zone is added or its bound changes. */
  public Outside(
      StateContext replica,
      Ledger ledger,
      Partials partials,
      Supplier<Federation> federation,
      Consumer<Name> infoChanged) {
    this.replica = replica;
    serials = new OwnSerials(replica, ledger);
    leaps = new Leaps(replica, ledger);
    this.partials = partials;
    this.federation = federation;
    this.infoChanged = infoChanged;
    ways = new MirroredTable<>(replica.store(), keyspace().key(0), Name.class, WayOut.class);
    troubles = new MirroredTable<>(replica.store(), keyspace().key(1), Name.class, String.class);
    trimming = new LeaderTask(replica, this::nextTrim);
    rehoming = new Rehoming(replica, this);
    handingOver = new LeaderTask(replica, rehoming::next);
    uses = new UseReports(replica, partials);
    partials.resolveWith(this);
  }

  public List<Standing> standings() {
    List<Standing> standings = new ArrayList<>();
    zones.forEach(
        (apex, zone) ->
            standings.add(
                new Standing(
                    asSet(zone),
                    zone.serial(),
                    zone.size(),
                    zone.entries.failing(),
                    troubles.get(apex))));
    return standings;
  }

  /** Moves each serial past any that the island may have shown and forgotten. */
  @Override
  public void leap(int leap) {
    renumber(
        zone -> {
          leaps.allow(zone, leap);
          return Serials.of(Objects.requireNonNull(zone.soa())) + leap;
        });
  }

  /** Moves each zone to the island's present epoch, with the serial that it is given. */
  public void renumber(ToIntFunction<Zone> serial) {
    for (OutsideZone zone : zones.values()) {
      zone.leap(serial.applyAsInt(zone.zone()) - zone.serial());
      partials.changed(zone.apex, List.of());
    }
  }

  /**
   * Fetches a name that is about to be overridden, if a resolver here answers for it. Afterwards
   * its real records could not be told from an override that repeats them. The future ends once the
   * name is held or has failed, or after a few seconds.
   */
  public CompletableFuture<?> fetchBeforeOverride(Name name) {
    Zone source = Misses.source(replica.zones().snapshot(), name);
    if (source == null || !zones.containsKey(source.apex())) {
      return CompletableFuture.completedFuture(true);
    }
    CompletableFuture<Boolean> done = new CompletableFuture<>();
    return replica
        .propose(new OutsideCommand.Preload(List.of(name), false))
        .thenRunAsync(
            () -> awaitFirstLook(source.apex(), name, FIRST_LOOK_MS, done), replica.loop())
        .thenCompose(_ -> done);
  }

  private void awaitFirstLook(Name apex, Name name, long leftMs, CompletableFuture<Boolean> done) {
    OutsideZone zone = zones.get(apex);
    Entry entry = zone == null || zone.zone().verdict(name) != null ? null : zone.entry(name);
    if (entry != null && entry.isSound() && leftMs > 0) {
      replica.loop().schedule(POLL_MS, () -> awaitFirstLook(apex, name, leftMs - POLL_MS, done));
    } else {
      done.complete(true);
    }
  }

  Collection<OutsideZone> zones() {
    return zones.values();
  }

  @Nullable OutsideZone zone(Name apex) {
    return zones.get(apex);
  }

  /** Has a name that came from another way out looked up, behind those that hosts wait for. */
  void lookAt(Name apex, Name name) {
    showAlarms(apex);
    watcher.wanted(apex, name, Turn.LAST);
  }

  WayOut way(Name apex) {
    return Objects.requireNonNull(ways.get(apex));
  }

  /** The way out with its zone's bound, which `zone set` may have changed since it was opened. */
  private WayOut asSet(OutsideZone zone) {
    return way(zone.apex).withBound(zone.zone().info().staleAfterMs());
  }

  @Nullable String trouble(Name apex) {
    return troubles.get(apex);
  }

  /** The number of the last {@link OutsideCommand.Lead}. */
  long leadNumber() {
    byte[] row = replica.store().get(LEAD);
    return row == null ? 0 : Cbor.decode(row, Long.class);
  }

  /** Has the names looked up by a new bound, if the zone is a resolver's. */
  public void boundChanged(Name apex) {
    if (zones.containsKey(apex)) {
      changed.run();
    }
  }

  /** The listener hears when the ways out change, or the state is replaced. */
  void onChange(Runnable listener) {
    changed = listener;
  }

  void watch(Watcher newWatcher) {
    watcher = newWatcher;
  }

  @Override
  public boolean wanted(Name apex, Name name, @Nullable Turn turn) {
    OutsideZone zone = zones.get(apex);
    if (zone == null || LocalZones.covers(apex, name)) {
      return false;
    }
    Entry entry = zone.entry(name);
    Rank rank = new Rank(way(apex).weightOf(turn), replica.position());
    if (entry != null) {
      if (rank.weight() < entry.rank().weight()) {
        zone.note(name, entry.with(rank));
        wantTargets(name, rank.weight());
      }
      return !entry.abandoned();
    }
    if (zone.size() >= way(apex).maxNames() && (turn == null || !zone.entries.anyCanGiveWay())) {
      return false;
    }
    // A name that comes by an order, or along with another, is idle until a host reads it.
    boolean used = turn != null && turn.showsUse();
    zone.note(name, new Entry(0, false, rank, null, used ? replica.time() : 0, null));
    showAlarms(apex);
    watcher.wanted(apex, name, turn == null ? Turn.LAST : turn);
    return true;
  }

  @Override
  public boolean isPreloaded(Name name) {
    OutsideZone zone = home(name);
    Entry entry = zone == null ? null : zone.entry(name);
    return entry != null && entry.rank().weight() < Rank.ORDINARY;
  }

  @Override
  public void used(Name name) {
    zones.values().forEach(zone -> zone.used(name));
    watcher.used(name);
  }

  @Override
  public void usedByTag(List<Integer> tags) {
    uses.hear(tags);
  }

  @Override
  public void lead() {
    trimming.lead();
    handingOver.lead();
  }

  /**
   * The trim that is due, if any. It is a command of its own, since a reply is being written when a
   * name is wanted.
   */
  private @Nullable OutsideCommand nextTrim() {
    for (OutsideZone zone : zones.values()) {
      if (zone.size() > way(zone.apex).maxNames() && !zone.isAtCeiling()) {
        return new OutsideCommand.Trim(zone.apex);
      }
    }
    return null;
  }

  private void trim(Name apex) {
    OutsideZone zone = zones.get(apex);
    int excess = zone == null ? 0 : zone.size() - way(apex).maxNames();
    if (zone != null && excess > 0) {
      zone.entries
          .firstToGo(Math.min(excess, TRIM_AT_ONCE), way(apex).floodShare())
          .forEach(name -> unused(apex, name));
    }
  }

  @Override
  public boolean isComing(Name apex, Name name) {
    OutsideZone zone = zones.get(apex);
    Entry entry = zone == null ? null : zone.entry(name);
    return entry != null && !entry.abandoned();
  }

  @Override
  public Verdict denial(Name apex, Name name) {
    return way(apex).denial(name);
  }

  @Override
  public void advance(Name apex) {
    OutsideZone zone = zones.get(apex);
    if (zone != null) {
      zone.configure(asSet(zone));
    }
  }

  @Override
  public void unused(Name apex, Name name) {
    change(
        apex,
        name,
        (zone, _) -> {
          // To keep a name does no harm, and a later trim can still drop it.
          if (!zone.isAtCeiling()) {
            zone.note(name, null);
            zone.hold(name, null);
            watcher.dropped(apex, name);
          }
        });
  }

  /**
   * Corrects the zones' times after the clock was set back. The leader's lookups begin again, as
   * they too remember old times.
   */
  @Override
  public void setBack(SetBack step) {
    if (!zones.isEmpty()) {
      zones.values().forEach(each -> each.setBack(step));
      replica.store().put(LEAD, Cbor.encode(leadNumber() + 1));
    }
  }

  @Override
  public Keyspace keyspace() {
    return Keyspace.OUTSIDE;
  }

  @Override
  public Class<OutsideCommand> commands() {
    return OutsideCommand.class;
  }

  @Override
  public void reload() {
    Set<Name> apexes = new TreeSet<>(zones.keySet());
    List.of(ways, troubles).forEach(MirroredTable::reload);
    rehoming.reload();
    zones.clear();
    ways.all().keySet().forEach(this::load);
    apexes.addAll(zones.keySet());
    apexes.forEach(this::showAlarms);
    changed.run();
  }

  @Override
  public Object apply(OutsideCommand command) {
    switch (command) {
      case OutsideCommand.Open open -> open(open.way());
      case OutsideCommand.Close close -> close(close.apex());
      case OutsideCommand.Preload preload -> {
        return preload(preload.names(), preload.pinned());
      }
      case OutsideCommand.Used(Name apex, List<Name> names) -> {
        uses.noteReported(names);
        names.forEach(
            zones.containsKey(apex) ? this::used : name -> partials.reportUse(apex, name));
      }
      case OutsideCommand.WantTarget(Name apex, Name alias, Name target) -> {
        OutsideZone zone = zones.get(apex);
        Entry entry = zone == null ? null : zone.entry(alias);
        return entry != null && wantTarget(target, entry.rank().weight());
      }
      case OutsideCommand.Lead(long number) -> {
        if (number != leadNumber() + 1) {
          return false;
        }
        replica.store().put(LEAD, Cbor.encode(number));
      }
      case OutsideCommand.Led(long lead, OutsideCommand finding) -> {
        if (lead != leadNumber()) {
          throw new Refusal(Refusal.Reason.UNAVAILABLE, "another leader has begun its lookups");
        }
        return apply(finding);
      }
      case OutsideCommand.Judged(Name name, Reach reach, OutsideCommand finding) -> {
        if (Reach.of(replica, name, replica.elapsed()).compareTo(reach) > 0) {
          throw overriddenMeanwhile(name);
        }
        return apply(finding);
      }
      case OutsideCommand.Confirmed(Name apex, long at) -> {
        OutsideZone zone = zones.get(apex);
        if (zone != null) {
          zone.confirm(at);
        }
      }
      case OutsideCommand.Resolved(Name apex, Name name, Verdict verdict) ->
          hold(apex, name, verdict, entry -> entry.settled(false));
      case OutsideCommand.ResolvedInPart(Name apex, Name name, Verdict verdict) ->
          hold(apex, name, verdict, entry -> entry.failing(replica));
      case OutsideCommand.Failed(Name apex, Name name) ->
          change(
              apex,
              name,
              (zone, entry) -> zone.note(name, entry.abandoned() ? entry : entry.failing(replica)));
      case OutsideCommand.Echoed(Name apex, Name name, boolean echoed) ->
          change(apex, name, (zone, entry) -> zone.note(name, entry.withEcho(echoed)));
      case OutsideCommand.Abandon(Name apex, Name name) ->
          change(
              apex,
              name,
              (zone, entry) -> {
                if (entry.failingSince() != 0 && (zone.zone().verdict(name) == null)) {
                  zone.note(name, entry.settled(true));
                  zone.hold(name, null);
                }
              });
      case OutsideCommand.Forgive(Name apex, Name name) ->
          change(apex, name, (zone, entry) -> zone.note(name, entry.abandoned() ? null : entry));
      case OutsideCommand.Rehome(Name apex) -> rehoming.step(apex);
      case OutsideCommand.Trim(Name apex) -> trim(apex);
      case OutsideCommand.Health health -> {
        troubles.put(health.apex(), zones.containsKey(health.apex()) ? health.trouble() : null);
        showAlarms(health.apex());
      }
    }
    return true;
  }

  private void hold(Name apex, Name name, Verdict verdict, UnaryOperator<Entry> standing) {
    change(
        apex,
        name,
        (zone, entry) -> {
          if (OverrideFilter.wouldLeak(replica, name, verdict, zone.zone().verdict(name))) {
            throw overriddenMeanwhile(name);
          }
          zone.requireRoom();
          zone.note(name, standing.apply(entry));
          zone.hold(name, verdict);
          wantTargets(name, entry.rank().weight());
        });
  }

  private static Refusal overriddenMeanwhile(Name name) {
    return new Refusal(Refusal.Reason.CONFLICT, name + " has been overridden meanwhile");
  }

  /**
   * Wants the names that an alias leads to. It is of no use without them, so they weigh no more
   * than it.
   */
  private void wantTargets(Name alias, int weight) {
    List<Name> chain = partials.lookUp(alias, Type.A).chain();
    if (weight < Rank.FLOOD) {
      chain.subList(1, chain.size()).forEach(target -> wantTarget(target, weight));
    }
  }

  private boolean wantTarget(Name target, int weight) {
    Turn turn = weight < Rank.ORDINARY ? Turn.ORDERED : new Turn(Turn.MIDDLE.level(), weight);
    Zone home = Misses.source(replica.zones().snapshot(), target);
    return home != null && wanted(home.apex(), target, turn);
  }

  /** The name that a lookup of this one misses, if a resolver here is to bring it. */
  @Nullable Name missingFrom(Name start) {
    Answer answer = partials.lookUp(start, Type.A);
    return answer.status() == Answer.Status.MISS && home(answer.last()) != null
        ? answer.last()
        : null;
  }

  /** The outside names that a lookup of this one reads. */
  List<Name> heldFrom(Name start) {
    return partials.lookUp(start, Type.A).chain().stream()
        .filter(
            name -> {
              OutsideZone zone = home(name);
              return zone != null && zone.zone().verdict(name) != null;
            })
        .toList();
  }

  boolean lacksRoomFor(Name name) {
    OutsideZone zone = home(name);
    return zone != null && zone.entry(name) == null && zone.size() >= way(zone.apex).maxNames();
  }

  /** Whether a wanted name has had no failure so far. */
  boolean isSound(Name name) {
    OutsideZone zone = home(name);
    Entry entry = zone == null ? null : zone.entry(name);
    return entry != null && entry.isSound();
  }

  @Nullable OutsideZone home(Name name) {
    Zone source = Misses.source(replica.zones().snapshot(), name);
    return source == null ? null : zones.get(source.apex());
  }

  /** Does nothing if the name or its way out has gone since the command was proposed. */
  private void change(Name apex, Name name, BiConsumer<OutsideZone, Entry> change) {
    OutsideZone zone = zones.get(apex);
    Entry entry = zone == null ? null : zone.entry(name);
    if (zone != null && entry != null) {
      change.accept(zone, entry);
      showAlarms(apex);
    }
  }

  private void open(WayOut way) {
    Name apex = way.apex();
    federation.get().requireOrigin(apex, replica);
    OutsideZone known = zones.get(apex);
    if (known == null && replica.zones().snapshot().get(apex) != null) {
      throw new Refusal(Refusal.Reason.CONFLICT, "the zone " + apex + " is here already");
    }
    if (known == null && rehoming.isUnderWay(apex)) {
      throw new Refusal(
          Refusal.Reason.CONFLICT,
          "the names of the removed resolver for "
              + apex
              + " are still being handed over; try again in a minute");
    }
    if (known == null && zones.size() >= MAX_WAYS) {
      throw new Refusal(
          Refusal.Reason.TOO_MANY, "an island has at most " + MAX_WAYS + " resolvers");
    }
    int serial = known == null ? serials.numbering(apex).firstSerial(1) : known.serial();
    if (known != null) {
      known.requireRoom();
    }
    long sequence = known == null ? serials.begin(apex, serial) : 0;
    boolean otherTypes = known != null && !way(apex).types().equals(way.types());
    ways.put(apex, way);
    troubles.put(apex, null);
    if (known != null) {
      known.configure(way);
      if (otherTypes) {
        partials.denialChanged(apex);
      }
    } else {
      load(apex).create(way, serial, sequence);
      partials.replaced(apex, 0);
      zones.values().stream()
          .filter(above -> !above.apex.equals(apex) && apex.isWithin(above.apex))
          .forEach(above -> rehoming.begin(above, way(above.apex).resolver()));
    }
    infoChanged.accept(apex);
    showAlarms(apex);
    changed.run();
  }

  private void close(Name apex) {
    OutsideZone zone = zones.remove(apex);
    if (zone == null) {
      throw new Refusal(Refusal.Reason.NOT_FOUND, apex + " has no resolver here");
    }
    WayOut way = Objects.requireNonNull(ways.put(apex, null));
    troubles.put(apex, null);
    Zone last = zone.zone();
    boolean hasHeir =
        zones.keySet().stream().anyMatch(other -> apex.isWithin(other) || other.isWithin(apex));
    if (hasHeir) {
      replica.zones().makeFormer(apex);
    }
    serials.end(last);
    partials.replaced(apex, last.size());
    if (hasHeir) {
      rehoming.begin(zone, way.resolver());
    } else {
      rehoming.end(zone.entries, apex);
    }
    showAlarms(apex);
    changed.run();
  }

  private OutsideZone load(Name apex) {
    OutsideZone zone = new OutsideZone(replica, partials, apex);
    zones.put(apex, zone);
    return zone;
  }

  private OutsideCommand.Preloaded preload(List<Name> names, boolean pinned) {
    var result = new OutsideCommand.Preloaded(new ArrayList<>(), new ArrayList<>());
    for (Name name : names) {
      Answer answer = partials.lookUp(name, Type.A);
      partials.pin(answer);
      partials.keep(answer);
      if (answer.status() == Answer.Status.MISS) {
        (partials.want(answer.last(), Type.A, false, Turn.ORDERED) == null
                ? result.refused()
                : result.pending())
            .add(name);
      } else if (answer.status() == Answer.Status.REFUSED
          || answer.status() == Answer.Status.AWAITS_RESUME) {
        result.refused().add(name);
      }
      // A name under nobody's suffix is a mistake in the list.
      if (pinned && answer.status() != Answer.Status.REFUSED) {
        partials.keepForGood(name);
      }
    }
    return result;
  }

  private void showAlarms(Name apex) {
    OutsideZone zone = zones.get(apex);
    boolean full = zone != null && zone.size() >= way(apex).maxNames();
    show(
        FULL_ALARM,
        apex,
        full
            ? "it has its limit of "
                + way(apex).maxNames()
                + " names, so new ones push out old ones, or are refused if all are preloaded; raise it with `interisland resolver add`"
            : null);
    show(FAILING_ALARM, apex, troubles.get(apex));
  }

  private void show(AlarmKind alarm, Name apex, @Nullable String cause) {
    if (cause == null) {
      replica.alarms().clear(alarm, apex.toString());
    } else {
      replica.alarms().raise(alarm, apex.toString(), cause);
    }
  }
}
