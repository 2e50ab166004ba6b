package interisland.origin.suffixes;

import com.fasterxml.jackson.annotation.JsonAutoDetect;
import com.fasterxml.jackson.annotation.JsonInclude;
import interisland.base.codec.Cbor;
import interisland.base.health.Refusal;
import interisland.base.store.Keyspace;
import interisland.base.store.Page;
import interisland.cluster.state.StateContext;
import interisland.cluster.state.StateModule;
import interisland.dns.Name;
import interisland.federation.Deed;
import interisland.federation.Deeds;
import interisland.federation.Federation;
import interisland.origin.serial.OwnSerials;
import interisland.origin.serial.SerialGuard;
import interisland.zone.Head;
import interisland.zone.Zone;
import interisland.zone.journal.Ledger;
import interisland.zone.lookup.Overrides;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Says what an island may do with its own names. The state loop owns it.
 *
 * <ul>
 *   <li>An <em>open</em> suffix is served and published.
 *   <li>A <em>closed</em> suffix is served and takes updates, but nothing under it leaves.
 *   <li>A suffix that <em>awaits resume</em> is neither served nor published, takes no updates and
 *       follows no primary. The island may have forgotten orders about it, which only its operator
 *       can know.
 *   <li>An <em>outdated</em> zone is treated likewise until it is removed, since its suffix has
 *       gone to another island.
 * </ul>
 *
 * <p>An own zone is {@linkplain interisland.zone.ZoneInfo#barred barred} exactly while {@link
 * #bars} holds for its apex. So is the zone of the overrides, which the first order to resume
 * frees.
 */
public final class OwnSuffixes implements StateModule<SuffixCommand>, SerialGuard.Waits {
  /** The other islands that may know of a {@code hide} which a restore has forgotten. */
  public interface Witnesses {
    boolean areAllHeard();

    /** Names are about to leave, so what has been heard so far must be hidden now. */
    void settle();
  }

  /** All that is stored, but for the outdated zones. */
  @JsonAutoDetect(fieldVisibility = JsonAutoDetect.Visibility.ANY)
  static final class State {
    /** Rises with every change. */
    long version;

    /** How many of those changes only removed a zone that had moved away. */
    @JsonInclude(JsonInclude.Include.NON_DEFAULT)
    long departures;

    /** Whether the island has ever been paused. */
    boolean restored;

    /** Whether every name awaits resume, as no such order has been given since the restore. */
    boolean paused;

    /** Whether nothing has been opened since the restore. */
    boolean silent;

    Switches closed = Switches.allOff();

    /** What the orders to resume have not resumed. */
    Switches awaiting = Switches.allOff();

    /** While the island is paused, the names that were left out before the restore. */
    @JsonInclude(JsonInclude.Include.NON_EMPTY)
    NavigableSet<Name> leftOut = new TreeSet<>();

    /** While the island is paused, the origins whose replicas the operator has let it serve. */
    @JsonInclude(JsonInclude.Include.NON_EMPTY)
    NavigableSet<String> served = new TreeSet<>();

    /**
     * The catalogs that have not been read since the restore, or whose members are not all here.
     */
    @JsonInclude(JsonInclude.Include.NON_EMPTY)
    NavigableSet<Name> unreadCatalogs = new TreeSet<>();

    /** The closed suffixes that the zone list waits for. */
    @JsonInclude(JsonInclude.Include.NON_EMPTY)
    NavigableSet<Name> holdingList = new TreeSet<>();

    /** What is resumed, and left out. It leaves once the joins are back and the witnesses heard. */
    @JsonInclude(JsonInclude.Include.NON_NULL)
    @Nullable Switches ordered;

    /** What {@link #ordered} resumes only because an order was for all. */
    @JsonInclude(JsonInclude.Include.NON_EMPTY)
    NavigableSet<Name> unnamed = new TreeSet<>();
  }

  static final byte[] STATE = Keyspace.SUFFIXES.key(0).toBytes();
  private static final int OUTDATED = 1;

  private final StateContext replica;
  private final Supplier<Federation> federation;
  private final BooleanSupplier awaitsJoins;
  private final NavigableSet<Name> outdated = new TreeSet<>();
  private final LocalApexes local;
  private @Nullable Witnesses witnesses;
  private State state = new State();

  /** Follows from the state, and is kept for other threads. */
  private volatile boolean awaitsFirstOrder;

  /** What the last review saw. A review changes nothing the second time. */
  private @Nullable Federation reviewedFederation;

  private long reviewedVersion;

  private @Nullable Federation indexedFederation;
  private Deeds deeds = new Deeds(List.of());
  private List<Name> held = List.of();

  /**
   * @param awaitsJoins whether a zone of this island might deny the names of a site that it has
   *     forgotten
   */
  public OwnSuffixes(
      StateContext replica,
      Ledger ledger,
      Supplier<Federation> federation,
      BooleanSupplier awaitsJoins) {
    this.awaitsJoins = awaitsJoins;
    this.replica = replica;
    this.federation = federation;
    local = new LocalApexes(replica.store());
    ledger.listen(
        new Ledger.Listener() {
          @Override
          public void committed(Name apex, Head before, Ledger.Owners owners) {}

          @Override
          public void replaced(Name apex) {
            if (outdated.contains(apex) && ownZone(apex) == null) {
              state.departures +=
                  isOurs(apex) || all().stream().anyMatch(it -> it.isWithin(apex)) ? 0 : 1;
              current(apex);
            }
            if (local.has(apex) && ownZone(apex) == null) {
              local.remove(apex);
            }
          }
        });
  }

  /** Has publishing wait for these after a restore. */
  public void connect(Witnesses others) {
    witnesses = others;
  }

  public LocalApexes local() {
    return local;
  }

  /** Whether nothing at this name may leave the island. */
  public boolean isClosed(Name name) {
    return awaitsPublish(name) || awaitsResume(name) || isInOutdatedZone(name);
  }

  /** Whether the name is under a closed suffix, whether or not it also awaits resume. */
  public boolean awaitsPublish(Name name) {
    return state.closed.isOn(name);
  }

  /** Whether no order to resume has taken effect since a restore. */
  @Override
  public boolean isPaused() {
    return state.paused;
  }

  /** Whether an order to resume would change anything. */
  public boolean isResumeDue() {
    return state.paused || !awaiting().isEmpty();
  }

  /** Whether an order has been taken, and its names wait to be published. */
  public boolean hasSavedOrder() {
    return state.ordered != null;
  }

  /** Whether the names of this order, which has been taken, wait to be published. */
  public boolean isDeferred(Resume order) {
    return hasSavedOrder() && !order.noWait();
  }

  private boolean mustDefer() {
    return awaitsJoins.getAsBoolean() || (witnesses != null && !witnesses.areAllHeard());
  }

  /** Whether the island may have forgotten orders about this name. */
  public boolean awaitsResume(Name name) {
    return state.paused || state.awaiting.isOn(name);
  }

  /** As {@link #awaitsResume}, but an order that waits to be published counts already. */
  public boolean awaitsOrder(Name name) {
    Boolean resumed = state.ordered == null ? null : state.ordered.setting(name);
    if (resumed != null) {
      return !resumed && awaitsResume(name);
    }
    return awaitsFirstOrder() || state.awaiting.isOn(name);
  }

  /** Whether no order to resume has been given since a restore. Any thread may call. */
  public boolean awaitsFirstOrder() {
    return awaitsFirstOrder;
  }

  /** Whether a site or a catalog's member that a restore forgot may lie below an own zone. */
  public boolean mayLackCuts() {
    return awaitsJoins.getAsBoolean() || !state.unreadCatalogs.isEmpty();
  }

  /**
   * While {@link #mayLackCuts}: whether the operator's word rules them out, as only sites are in
   * doubt and an order to resume did not wait for those.
   */
  public boolean areCutsVouchedFor(Name suffix) {
    return !awaitsResume(suffix) && state.unreadCatalogs.isEmpty();
  }

  public List<Name> unreadCatalogs() {
    return List.copyOf(state.unreadCatalogs);
  }

  /**
   * Notes whether a catalog may have members that a restore forgot, and says whether that is news.
   * Only in a command, or before the log runs.
   */
  public boolean setUnread(Name catalog, boolean unread) {
    boolean news =
        unread ? state.unreadCatalogs.add(catalog) : state.unreadCatalogs.remove(catalog);
    if (news) {
      save();
    }
    return news;
  }

  private boolean isInOutdatedZone(Name name) {
    Zone zone = outdated.isEmpty() ? null : replica.zones().snapshot().enclosing(name);
    return outdated.contains(name) || (zone != null && outdated.contains(zone.apex()));
  }

  /** Whether the own zone with this apex must miss. */
  @Override
  public boolean bars(Name apex) {
    return (apex.equals(Overrides.APEX) && ownZone(apex) == null)
        ? awaitsFirstOrder()
        : awaitsOrder(apex) || outdated.contains(apex);
  }

  /**
   * Whether an origin's replicas must miss. Until the first order to resume, a forgotten local zone
   * may have shown later serials in their place.
   */
  @Override
  public boolean barsReplicasOf(String origin) {
    return awaitsFirstOrder() && !state.served.contains(origin);
  }

  /** Ends {@link #barsReplicasOf} for one origin. Only in a command. */
  public void serveReplicasOf(String origin) {
    if (barsReplicasOf(origin)) {
      state.served.add(origin);
      save();
    }
  }

  /** The refusal of a change to an own zone that {@link #bars} holds for. */
  public static Refusal refusal(Name apex) {
    return new Refusal(
        Refusal.Reason.CONFLICT,
        "the zone "
            + apex
            + " is held back, as this island was restored and may have forgotten orders, such as to hide it, or as another island has had it; see `interisland status` and `interisland resume`");
  }

  /** Whether the island was ever restored, salvaged or rebuilt. */
  public boolean wasRestored() {
    return state.restored;
  }

  /**
   * Whether the zone list must stay unsent. It would offer other islands a new epoch that lacks
   * zones, and adopting that would delete their copies. Their whole replicas would also deny a
   * catalog's forgotten members.
   */
  public boolean isSilent() {
    return state.silent || holdsList() || !state.unreadCatalogs.isEmpty();
  }

  private boolean holdsList() {
    return state.holdingList.stream().anyMatch(this::isOurs);
  }

  /** Rises whenever {@link #isClosed} may have changed for any name. */
  @Override
  public long version() {
    return state.version;
  }

  /** As {@link #version}, for the names that this island holds and so may list. */
  public long listVersion() {
    return state.version - state.departures;
  }

  /** Whether the name is among {@link #all}. */
  public boolean isSuffix(Name name) {
    return (deeds().at(name) != null || state.closed.on().contains(name)) && isOurs(name);
  }

  /** The suffixes that this island holds, in order. */
  public List<Name> all() {
    var _ = deeds();
    return Stream.concat(held.stream(), state.closed.on().stream().filter(this::isOurs))
        .distinct()
        .sorted()
        .toList();
  }

  @SuppressWarnings("ReferenceEquality") // as in finishEntry()
  private Deeds deeds() {
    if (indexedFederation != federation.get()) {
      indexedFederation = federation.get();
      deeds = indexedFederation.deeds();
      held =
          deeds.all().stream()
              .filter(deed -> deed.holder().equals(replica.island()))
              .map(Deed::suffix)
              .toList();
    }
    return deeds;
  }

  /** Refuses a name that is not among {@link #all}. */
  public void require(Name suffix) {
    if (!isSuffix(suffix)) {
      throw new Refusal(
          Refusal.Reason.NOT_FOUND,
          suffix + " is not among this island's suffixes, which are " + all());
    }
  }

  /** The suffixes, and the zones that were left out, which an order to resume can name. */
  public List<Name> awaiting() {
    Set<Name> excepted = state.ordered == null ? Set.of() : state.ordered.off();
    return Stream.of(all(), state.awaiting.on(), state.leftOut, excepted)
        .flatMap(Collection::stream)
        .filter(name -> awaitsResume(name) && isOurs(name))
        .distinct()
        .sorted()
        .toList();
  }

  /** Those of {@link #awaiting} that an order has left out. Only their own name resumes them. */
  public List<Name> leftOut() {
    return awaiting().stream()
        .filter(
            name ->
                state.ordered == null
                    ? !state.paused || state.leftOut.contains(name)
                    : !state.ordered.isOn(name))
        .toList();
  }

  /** The suffixes that {@link #open} would open. */
  public List<Name> closed() {
    return all().stream().filter(state.closed::isOn).toList();
  }

  /**
   * Makes every name await resume. What was left out stays so. Only in a command, or before the log
   * runs.
   */
  public void pause() {
    state.leftOut = new TreeSet<>(leftOut());
    state.restored = true;
    state.served.clear();
    state.paused = true;
    state.silent = true;
    state.awaiting = Switches.allOff();
    state.ordered = null;
    state.unnamed.clear();
    save();
    barZones();
  }

  /**
   * Notes a suffix that has come from another island. An island that was ever restored may have had
   * it before, and have forgotten what it hid there. Only in a command.
   */
  public void arrived(Name suffix, boolean closed) {
    state.closed.set(suffix, closed || state.restored, all());
    state.awaiting.set(suffix, false, all());
    state.leftOut.remove(suffix);
    if (state.ordered != null) {
      state.ordered.put(suffix, true);
    }
    state.holdingList.remove(suffix);
    save();
    barZones();
  }

  /** Keeps all of a suffix on the island until it is opened. Only in a command. */
  public void close(Name suffix) {
    state.closed.set(suffix, true, all());
    save();
  }

  /** Closes a suffix, and keeps the island {@linkplain #isSilent silent} until it is opened. */
  public void closeAndHoldList(Name suffix) {
    state.holdingList.add(suffix);
    close(suffix);
  }

  /** Lets the zones of a {@linkplain #closed closed} suffix leave. Only in a command. */
  public void open(Name suffix) {
    state.closed.set(suffix, false, all());
    state.holdingList.remove(suffix);
    state.silent = state.paused;
    save();
  }

  /** Withholds an own zone until it is removed. Only in a command. */
  public void outdated(Name apex) {
    if (ownZone(apex) != null && outdated.add(apex)) {
      replica.store().put(outdatedKey(apex), new byte[0]);
      OwnSerials.setMovedAway(replica, apex, true);
      replica.zones().bar(apex, true);
      save();
    }
  }

  /** Undoes {@link #outdated}, for a zone that is known to be the latest. Only in a command. */
  public void current(Name apex) {
    if (outdated.remove(apex)) {
      replica.store().delete(outdatedKey(apex));
      save();
      if (ownZone(apex) != null) {
        OwnSerials.setMovedAway(replica, apex, false);
        replica.zones().bar(apex, bars(apex));
      }
    }
  }

  /** Whether {@link #outdated} was called for this zone. */
  public boolean isOutdated(Name apex) {
    return outdated.contains(apex);
  }

  /** A live view, only for reading. */
  public NavigableSet<Name> outdatedZones() {
    return Collections.unmodifiableNavigableSet(outdated);
  }

  @Override
  public Keyspace keyspace() {
    return Keyspace.SUFFIXES;
  }

  @Override
  public Class<SuffixCommand> commands() {
    return SuffixCommand.class;
  }

  @Override
  public Object apply(SuffixCommand command) {
    return switch (command) {
      case Resume order -> take(order);
      case SuffixCommand.Left left -> leaveOut(left.generations());
      case SuffixCommand.CloseAll _ -> closeAll();
      case SuffixCommand.Told(String member) -> {
        new Tellers(replica).told(member);
        yield List.of();
      }
    };
  }

  private List<Name> closeAll() {
    List<Name> suffixes = state.paused ? all() : List.of();
    suffixes.forEach(this::closeAndHoldList);
    return suffixes;
  }

  private List<Name> leaveOut(Map<Name, Long> generations) {
    List<Name> moved =
        generations.entrySet().stream()
            .filter(each -> awaitsFirstOrder() && isOurs(each.getKey()))
            .filter(
                each -> {
                  Deed known = deeds().at(each.getKey());
                  return known == null || known.generation() < each.getValue();
                })
            .map(Map.Entry::getKey)
            .toList();
    if (state.leftOut.addAll(moved)) {
      save();
    }
    return moved;
  }

  private List<Name> take(Resume order) {
    List<Name> awaiting = awaiting();
    List<Name> suffixes = all();
    for (Name name : order.suffixes()) {
      if (!awaiting.contains(name)) {
        require(name);
      }
    }
    for (Name name : order.except()) {
      boolean known =
          (ownZone(name) != null && !local.has(name))
              || suffixes.contains(name)
              || awaiting.contains(name);
      if (!awaitsResume(name) || !(known || (order.noWait() && isOurs(name)))) {
        throw new Refusal(
            Refusal.Reason.NOT_FOUND,
            name
                + " is no suffix or zone that awaits `resume` here"
                + (awaitsResume(name) && isOurs(name)
                    ? "; add --no-wait to leave out a name that the backup does not know"
                    : ""));
      }
    }
    List<Name> leftOut = leftOut();
    List<Name> resumed =
        awaiting.stream()
            .filter(
                name ->
                    order.suffixes().isEmpty()
                        ? !leftOut.contains(name)
                        : order.suffixes().contains(name))
            .filter(name -> !order.except().contains(name))
            .toList();
    if (state.paused || state.ordered != null || !resumed.isEmpty()) {
      Switches ordered = state.ordered == null ? Switches.allOff() : spellOut(state.ordered);
      // To name a part of what a saved order for all has resumed is to take the rest back.
      boolean narrows = order.suffixes().stream().anyMatch(state.unnamed::contains);
      List<Name> earlier =
          awaiting.stream()
              .filter(name -> ordered.on().contains(name))
              .filter(name -> !(narrows && state.unnamed.contains(name)))
              .filter(name -> !resumed.contains(name) && !order.except().contains(name))
              .toList();
      resumed.stream().filter(name -> !ordered.on().contains(name)).forEach(state.unnamed::add);
      awaiting.forEach(name -> ordered.put(name, resumed.contains(name) || earlier.contains(name)));
      order.except().forEach(name -> ordered.put(name, false));
      state.unnamed.removeIf(
          name -> order.suffixes().contains(name) || !ordered.on().contains(name));
      if (!order.noWait() && mustDefer()) {
        state.ordered = ordered;
        save();
        outdateLostZones();
        barZones();
        return List.of();
      }
      // What only an earlier order named goes on answering here, and waiting to be published.
      Switches atOnce = new Switches(new TreeSet<>(ordered.on()), new TreeSet<>(ordered.off()));
      earlier.forEach(name -> atOnce.put(name, false));
      resume(atOnce, earlier.isEmpty() ? null : ordered);
    }
    return awaiting.stream().filter(name -> !awaitsResume(name)).toList();
  }

  /**
   * Names in a saved order each suffix that has since been marked out below one that it resumes.
   */
  private Switches spellOut(Switches ordered) {
    awaiting().stream().filter(ordered::isOn).toList().forEach(name -> ordered.put(name, true));
    return ordered;
  }

  private void resume(Switches ordered, @Nullable Switches deferred) {
    if (witnesses != null) {
      witnesses.settle();
    }
    outdateLostZones();
    Stream.concat(awaiting().stream(), ordered.off().stream())
        .forEach(name -> state.awaiting.put(name, true));
    ordered.on().forEach(name -> state.awaiting.put(name, false));
    state.leftOut.clear();
    state.served.clear();
    state.ordered = deferred;
    state.unnamed.retainAll(ordered.off());
    state.paused = false;
    state.silent = false;
    save();
    barZones();
  }

  @Override
  public void reload() {
    byte[] saved = replica.store().get(STATE);
    state = saved == null ? new State() : Cbor.decode(saved, State.class);
    awaitsFirstOrder = state.paused && state.ordered == null;
    local.reload();
    outdated.clear();
    byte[] table = Keyspace.SUFFIXES.key(OUTDATED).toBytes();
    Page.walk(replica.store(), table, row -> outdated.add(Name.fromWire(row.key(), table.length)));
    reviewedFederation = null;
    showAlarms();
  }

  @Override
  @SuppressWarnings("ReferenceEquality") // comparing whole plans on every log entry would be slow
  public void finishEntry() {
    if (state.ordered != null && !mustDefer()) {
      resume(spellOut(state.ordered), null);
    }
    if (state.version != 0
        && (reviewedFederation != federation.get() || reviewedVersion != state.version)) {
      outdateLostZones();
      reviewedFederation = federation.get();
      reviewedVersion = state.version;
      showAlarms();
    }
  }

  private void showAlarms() {
    List<Name> unordered = awaiting().stream().filter(this::awaitsOrder).toList();
    SuffixAlarms.show(
        replica, awaitsFirstOrder() || !unordered.isEmpty(), unordered, closed(), holdsList());
    SuffixAlarms.showUnread(replica, awaitsFirstOrder() ? List.of() : unreadCatalogs());
  }

  /**
   * Outdates the zones whose suffix has gone before they were resumed. They may have been another
   * island's for any length of time.
   */
  private void outdateLostZones() {
    if (state.paused || !state.awaiting.on().isEmpty()) {
      ownZones()
          .map(Zone::apex)
          .filter(apex -> awaitsResume(apex) && !isOurs(apex) && !local.has(apex))
          .toList()
          .forEach(this::outdated);
    }
  }

  private void barZones() {
    Zone overrides = Overrides.zone(replica.zones().snapshot());
    for (Zone zone : Stream.concat(ownZones(), Stream.ofNullable(overrides)).toList()) {
      if (zone.info().barred() != bars(zone.apex())) {
        replica.zones().bar(zone.apex(), !zone.info().barred());
      }
    }
  }

  private boolean isOurs(Name name) {
    return replica.island().equals(deeds().holder(name));
  }

  private Stream<Zone> ownZones() {
    return replica.zones().snapshot().all().stream().filter(this::isOwn);
  }

  private @Nullable Zone ownZone(Name apex) {
    Zone zone = replica.zones().snapshot().get(apex);
    return zone != null && isOwn(zone) ? zone : null;
  }

  private boolean isOwn(Zone zone) {
    return zone.info().origin().equals(replica.island());
  }

  private void save() {
    state.version++;
    awaitsFirstOrder = state.paused && state.ordered == null;
    replica.store().put(STATE, Cbor.encode(state));
  }

  static byte[] outdatedKey(Name apex) {
    return Keyspace.SUFFIXES.key(OUTDATED).raw(apex.wire()).toBytes();
  }
}
