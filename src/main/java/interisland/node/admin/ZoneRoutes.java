package interisland.node.admin;

import static java.util.Objects.requireNonNull;

import interisland.base.health.Refusal;
import interisland.cluster.state.View;
import interisland.cluster.state.Views;
import interisland.dns.Delta;
import interisland.dns.Name;
import interisland.dns.Rr;
import interisland.dns.Serials;
import interisland.dns.ZonePattern;
import interisland.dns.access.Right;
import interisland.external.xfr.UpstreamCommand;
import interisland.node.gateway.Island;
import interisland.origin.serial.Headroom;
import interisland.origin.serial.Hold;
import interisland.origin.serial.OwnSerials;
import interisland.origin.serial.Rewind;
import interisland.origin.serial.SerialGuard;
import interisland.origin.update.Editor;
import interisland.origin.update.Sender;
import interisland.origin.update.Signatures;
import interisland.origin.update.Transaction;
import interisland.origin.update.Updater;
import interisland.origin.zones.LastUpdates;
import interisland.origin.zones.OwnZoneCommand;
import interisland.origin.zones.OwnZones;
import interisland.origin.zones.Provenance;
import interisland.origin.zones.Uploads;
import interisland.origin.zones.ZoneDifference;
import interisland.replication.feed.model.FeedCommand;
import interisland.serve.http.Call;
import interisland.serve.http.RouteGroup;
import interisland.serve.http.Router;
import interisland.zone.Admission;
import interisland.zone.LargeSets;
import interisland.zone.Zone;
import interisland.zone.file.Base;
import interisland.zone.file.ZoneText;
import interisland.zone.journal.Author;
import interisland.zone.journal.Ledger;
import interisland.zone.journal.Step;
import java.io.IOException;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Adding, loading and removing zones, and their history. Slow work stays on the call's thread. */
public final class ZoneRoutes implements RouteGroup {
  /** A page of history, as it is stored and as objects. */
  private static final long HISTORY_BYTES = 2 << 20;

  static final int MAX_HISTORY = 1000;
  private static final int DEFAULT_HISTORY = 10;
  private static final int LOAD_ATTEMPTS = 3;

  private record Loaded(Name zone, boolean changed, ChangeJson change, @Nullable String base) {}

  private record Added(
      Name zone, long serial, boolean raised, long names, boolean hidden, @Nullable String base) {}

  private record History(Name zone, long serial, long kept, Iterator<ChangeJson> changes) {}

  private final Island island;
  private final Views views;
  private final Orders orders;
  private final Updater updater;
  private final OwnSerials serials;
  private final LastUpdates lastUpdates;
  private final Headroom headroom;
  private final SecureRandom random = new SecureRandom();

  public ZoneRoutes(Island island, Views views) {
    this.island = island;
    this.views = views;
    this.updater = new Updater(island.updates(), views);
    this.orders = new Orders(island.state(), views);
    serials = new OwnSerials(island.state(), island.ledger());
    lastUpdates = new LastUpdates(island.state().store());
    headroom = new Headroom(island.state(), island.ledger());
  }

  @Override
  public void addTo(Router router) {
    router.post(
        "/v1/admin/zones/add",
        this::add,
        "zone",
        "stale_after_s",
        "keep_serial",
        "hide",
        "local",
        "force",
        "base",
        "format");
    router.post(
        "/v1/admin/zones/load", this::load, "zone", "dry_run", "force", "hidden", "base", "format");
    router.post(
        "/v1/admin/zones/set", this::set, "zone", "stale_after_s", "updates", "incremental");
    router.post("/v1/admin/zones/remove", this::remove, "zone", "force");
    router.get("/v1/admin/zones/export", this::export, "zone");

    router.post("/v1/admin/rewind", this::rewind, "patterns");
    router.get("/v1/admin/history", this::history, "zone", "after", "limit");
  }

  private void add(Call call) throws IOException {
    Name apex = Orders.zone(call);
    long bound = boundOrUsual(call, orders, island);
    boolean hide = call.flag("hide");
    requireRoom();
    ZoneText received = ZoneUpload.read(call, apex, island.state().background());
    Zone zone = received.zone();
    int own = Serials.of(requireNonNull(zone.soa()));
    Base base = base(call, received);
    boolean local = call.flag("local");
    boolean awaited = !local && isAwaited(apex);
    boolean handedOver = awaited && isHandedOver(zone, call.flag("force"));
    if (!handedOver && !call.flag("force")) {
      Signatures.checkWhole(zone);
      if (orders.read(() -> island.upstream().hasSecondary(apex))) {
        zone.names().forEach(owner -> LargeSets.check(List.of(), zone.at(owner)));
      }
    }
    boolean keepSerial = handedOver || call.flag("keep_serial");
    int first = keepSerial ? own : orders.read(() -> serials.numbering(apex)).firstSerial(own);
    if (first != own) {
      Admission.checkUnsigned(
          zone,
          "clients may have seen it before, so sign it with serial %s or later, and use --keep-serial"
              .formatted(Integer.toUnsignedString(first)));
    }
    boolean hidden = !local && (hide || received.hidden());
    var _ = Call.await(headroom.makeFor(apex, first), Orders.PATIENCE);
    int serial = upload(call.permit(), zone, bound, keepSerial, base, local, awaited, hidden);
    call.json(
        200,
        new Added(
            apex,
            Integer.toUnsignedLong(serial),
            serial != own,
            zone.size(),
            orders.read(() -> island.feeds().isHidden(apex)),
            baseAfterLoad(apex, serial)));
  }

  /** Whether a deed has promised this zone. Refuses a zone that is another island's to add. */
  private boolean isAwaited(Name apex) {
    return orders.read(
        () -> {
          island.directory().federation().requireOrigin(apex, island.state());
          return island.feeds().isAwaited(apex);
        });
  }

  /**
   * Whether the file is the version that a deed promised, and no later serial may have been shown.
   * Refuses another version, unless it is forced.
   */
  private boolean isHandedOver(Zone file, boolean force) {
    Name apex = file.apex();
    byte[] digest = Ledger.Copy.of(file).digest();
    int serial = Serials.of(requireNonNull(file.soa()));
    return orders.read(
        () ->
            island.feeds().isPromised(apex, digest, force)
                && serials.numbering(apex).firstSerial(serial) == serial + 1);
  }

  /** The call's word goes before that of the text's own comment. */
  private @Nullable Base base(Call call, ZoneText text) {
    return Optional.ofNullable(call.header(ZoneUpload.BASE_HEADER))
        .or(() -> call.parameter("base"))
        .map(Base::parse)
        .or(() -> Optional.ofNullable(text.base()))
        .orElse(null);
  }

  /** The version that a file made at this serial. Null if another load has already followed. */
  private @Nullable String baseAfterLoad(Name apex, int serial) {
    return readHere(() -> lastUpdates.lastLoaded(apex))
        .filter(version -> version.serial() == serial)
        .map(Base::toString)
        .orElse(null);
  }

  private boolean isOwn(@Nullable Zone zone) {
    return zone != null && zone.info().origin().equals(island.state().island());
  }

  /** Returns the zone's serial. */
  private int upload(
      Runnable permit,
      Zone zone,
      long bound,
      boolean keepSerial,
      @Nullable Base base,
      boolean local,
      boolean awaited,
      boolean hidden) {
    Name apex = zone.apex();
    long upload = random.nextLong();
    try (Uploads.Proposal proposal = island.ownZones().propose(zone)) {
      int parts =
          orders.give(
              proposal.parts(),
              (index, part, last) ->
                  new OwnZoneCommand.Part(apex, upload, index, part, last, keepSerial, local));
      awaitBuilding(apex);
      permit.run();
      return orders.give(
          new OwnZoneCommand.Install(
              apex, upload, parts, bound, keepSerial, base, local, !local && !awaited, hidden));
    }
  }

  /** Other nodes get half as long again as this one took, since their state loops would wait. */
  private void awaitBuilding(Name apex) {
    long start = System.nanoTime();
    orders.read(() -> island.ownZones().built(apex)).join();
    if (!island.state().isAlone()) {
      LockSupport.parkNanos((System.nanoTime() - start) / 2);
    }
  }

  private void load(Call call) throws IOException {
    Name apex = Orders.zoneToEdit(call);
    boolean force = call.flag("force");
    boolean dryRun = call.flag("dry_run");
    boolean hidden = call.flag("hidden");
    ZoneText received = ZoneUpload.read(call, apex, island.state().background());
    Zone file = received.zone();
    Base base = base(call, received);
    AtomicLong difference = new AtomicLong();
    for (int attempt = 1; ; attempt++) {
      // The update that refused the last attempt may not be shown yet.
      View view = Call.await(views.readAtLeast(views.latest().position()));
      Zone held = OwnZones.require(view.zones(), apex, island.state().island());
      if (!held.whole()) {
        throw new Refusal(
            Refusal.Reason.FORBIDDEN,
            "the zone " + apex + " is filled name by name, and cannot be loaded");
      }
      if ((hidden || received.hidden()) && !dryRun) {
        requireHidden(apex);
      }
      if (!Signatures.isValidated(held.at(apex))) {
        Signatures.checkWhole(file);
      }
      call.release(difference.getAndSet(0));
      Optional<Delta> delta =
          ZoneDifference.between(
              held,
              file,
              bytes -> {
                call.hold(bytes);
                difference.addAndGet(bytes);
              });
      if (delta.isPresent()
          && !force
          && !dryRun
          && SerialGuard.isNumberedBy(island.state().island(), held)) {
        Provenance made = readHere(() -> lastUpdates.of(held));
        made.requireSeen(
            base,
            Serials.of(requireNonNull(file.soa())),
            delta.get(),
            () ->
                new EarlierUpdates(orders, island.ledger(), lastUpdates).allow(held, delta.get()));
        ZoneDifference.requireNotOlder(held, file, delta.get());
        if (base != null && !readHere(() -> lastUpdates.hasSeenAllButLeaps(held, base))) {
          LaterLoads.requireKept(
              new ZoneHistory(orders::read, island.ledger(), apex), held, base, delta.get());
        }
      }
      if (delta.isEmpty() && !dryRun && SerialGuard.isHeldBack(island.state().island(), held)) {
        throw new Refusal(
            Refusal.Reason.CONFLICT,
            "the zone "
                + apex
                + " is held back, and this file changes nothing; see `interisland status`");
      }
      if (delta.isPresent() && !dryRun && !delta.get().soa().equals(file.soa())) {
        Admission.checkUnsigned(
            file,
            "sign it with a serial above "
                + Integer.toUnsignedString(Serials.of(requireNonNull(held.soa()))));
      }

      Refusal refusal = delta.isPresent() && !dryRun ? apply(call, delta.get(), held, base) : null;
      if (refusal != null
          && refusal.reason() == Refusal.Reason.CONFLICT
          && attempt < LOAD_ATTEMPTS
          && hasChanged(held)) {
        continue;
      } else if (refusal != null) {
        throw refusal;
      }

      Delta shown = delta.orElse(new Delta(requireNonNull(held.soa()), List.of(), List.of()));
      String next =
          dryRun
              ? null
              : delta.isEmpty() ? Base.of(held).toString() : baseAfterLoad(apex, shown.serial());
      call.json(200, new Loaded(apex, delta.isPresent(), ChangeJson.of(shown, null), next));
      return;
    }
  }

  /** This node has all that led to its view, so no round through the log is needed. */
  private <T> T readHere(Supplier<T> reading) {
    return Call.await(CompletableFuture.supplyAsync(reading, island.state().loop()));
  }

  private boolean hasChanged(Zone zone) {
    Zone now = views.latest().zones().get(zone.apex());
    return now == null || !now.head().equals(zone.head());
  }

  /** The file may be an old export of a zone that was published since, so a load hides nothing. */
  private void requireHidden(Name apex) {
    if (!orders.read(() -> island.feeds().isHidden(apex))) {
      throw new Refusal(
          Refusal.Reason.CONFLICT,
          "the file is of a hidden zone, but other islands can read %s here; first run `interisland hide %s`, or take the line `%s` out of the file"
              .formatted(apex, apex, ZoneText.HIDDEN_MARK));
    }
  }

  private @Nullable Refusal apply(Call call, Delta delta, Zone held, @Nullable Base base) {
    List<Rr> adds = Stream.concat(Stream.of(delta.soa()), delta.adds().stream()).toList();
    var transaction =
        new Transaction(delta.apex(), delta.deletes(), adds, held.head().chain(), base);
    Sender sender = Orders.sender().as(Editor.of(call.grant(), call.client()));
    return Call.await(updater.apply(List.of(transaction), call.permit(), sender), Orders.PATIENCE)
        .refusal();
  }

  private void set(Call call) throws IOException {
    Name apex = Orders.zone(call);
    Map<String, Object> result = new LinkedHashMap<>(Map.of("zone", apex));
    List<OwnZoneCommand> commands = new ArrayList<>();
    if (call.parameter("updates").isPresent()) {
      commands.add(new OwnZoneCommand.SetUpdates(apex, call.flag("updates")));
      result.put("updates", call.flag("updates"));
    }
    if (call.parameter("stale_after_s").isPresent()) {
      OwnZones.checkBound(bound(call));
      commands.add(new OwnZoneCommand.SetBound(apex, bound(call)));
      result.put("stale_after_s", bound(call) / 1000);
    }
    if (call.flag("incremental")) {
      commands.add(new OwnZoneCommand.AllowSteps(apex));
      result.put("incremental", true);
    }
    if (commands.isEmpty()) {
      throw Refusal.invalid("give a staleness bound, whether to take updates, or incremental");
    }
    commands.forEach(orders::give);
    call.json(200, result);
  }

  private void remove(Call call) throws IOException {
    Name apex = Orders.zone(call);
    Zone zone = orders.read(() -> island.state().zones().snapshot().get(apex));
    if ((zone == null || orders.read(() -> island.feeds().localPlaces().mayReplaceReplica(apex)))
        && orders.read(() -> island.feeds().isAwaited(apex))
        && orders.give(new FeedCommand.GiveUp(apex))) {
      call.json(200, Map.of("zone", apex, "given_up", true));
    } else if (!isOwn(zone)
        && orders.read(() -> island.feeds().isElsewhere(apex) && serials.wasRemoved(apex))) {
      call.json(200, Map.of("zone", apex, "gone", true));
    } else if (zone != null
        && zone.info().barred()
        && SerialGuard.isNumberedBy(island.state().island(), zone)
        && !call.flag("force")
        && orders.give(new FeedCommand.Release(apex))) {
      long serial = Integer.toUnsignedLong(Serials.of(requireNonNull(zone.soa())));
      boolean kept = orders.read(() -> island.suffixes().isOutdated(apex));
      call.json(200, Map.of("zone", apex, "serial", serial, "kept", kept));
    } else {
      int serial = orders.give(new OwnZoneCommand.Remove(apex));
      call.json(200, Map.of("zone", apex, "serial", Integer.toUnsignedLong(serial)));
    }
  }

  private void export(Call call) throws IOException {
    try (ZoneExport export = exportOf(shownWhole(Orders.zoneToEdit(call)))) {
      export.send(call);
    }
  }

  private ZoneExport exportOf(Zone zone) {
    return ZoneExport.of(
        zone, isOwn(zone) && orders.read(() -> island.feeds().isHidden(zone.apex())));
  }

  private Zone shownWhole(Name apex) {
    Zone zone = orders.appliedZones().get(apex);
    if (zone == null || !zone.whole()) {
      throw new Refusal(Refusal.Reason.NOT_FOUND, "the zone " + apex + " is not held whole here");
    }
    if (zone.info().withheld()
        && !zone.info().unsound()
        && !orders.read(() -> island.feeds().isWithdrawn(zone))
        && !isWantedThoughWithheld(zone)) {
      throw new Refusal(
          Refusal.Reason.NOT_FOUND,
          "the zone " + apex + " is withheld here; `interisland status` says why");
    }
    return zone;
  }

  /**
   * An own zone that a restore or a move holds back may be needed by its signer, or by its new
   * origin.
   */
  private boolean isWantedThoughWithheld(Zone zone) {
    return isOwn(zone)
        && (zone.info().barred()
            || readHere(() -> serials.hold(zone.apex()) == Hold.AWAITS_SIGNER));
  }

  private void rewind(Call call) throws IOException {
    List<ZonePattern> patterns = Orders.patterns(call);
    boolean catalogs = call.grant().allowsEverywhere(Right.ADMIN);
    if (!catalogs && orders.read(() -> namesCatalog(patterns))) {
      call.grant().require(Right.ADMIN);
    }
    SortedSet<Name> zones = new TreeSet<>(orders.give(new Rewind(patterns)));
    zones.addAll(orders.give(new UpstreamCommand.Rewind(patterns, catalogs)));
    if (zones.isEmpty()) {
      throw new Refusal(
          Refusal.Reason.NOT_FOUND,
          "no zone that matches " + patterns + " is held back here for its serial");
    }
    call.json(200, Map.of("zones", zones));
  }

  private boolean namesCatalog(List<ZonePattern> patterns) {
    return island.upstream().sources().stream()
        .anyMatch(source -> source.catalog() && patterns.contains(new ZonePattern(source.apex())));
  }

  private void history(Call call) throws IOException {
    call.rows(historyFor(call));
  }

  /** The history ends at a fenced view, so that it shows no serial sooner than a lookup could. */
  private History historyFor(Call call) {
    Name apex = Orders.zoneToEdit(call);
    long limit = call.parameter("limit").isPresent() ? call.count("limit") : DEFAULT_HISTORY;
    if (limit > MAX_HISTORY) {
      throw new Refusal(
          Refusal.Reason.TOO_LARGE, "one call shows at most " + MAX_HISTORY + " transactions");
    }
    Optional<Integer> after = call.parameter("after").map(Orders::serial);
    Zone zone = shownWhole(apex);
    Ledger ledger = island.ledger();
    long head = zone.head().sequence();
    ZoneHistory history = new ZoneHistory(orders::read, ledger, apex);
    long oldest = history.oldest();
    long from =
        after.isEmpty()
            ? Math.max(oldest, head - limit)
            : orders
                .read(() -> ledger.sequenceOf(apex, after.get()))
                .orElseThrow(
                    () ->
                        new Refusal(
                            Refusal.Reason.NOT_FOUND,
                            "serial "
                                + Integer.toUnsignedString(after.get())
                                + " of "
                                + apex
                                + " is not in the history kept here"));
    long to = Math.min(head, from + limit);
    call.hold(HISTORY_BYTES);
    Map<Long, Author> authors = history.authors(from, to);
    long[] held = {0};
    return new History(
        apex,
        Integer.toUnsignedLong(Serials.of(requireNonNull(zone.soa()))),
        head - oldest,
        history
            .steps(from, to)
            .map(
                step -> {
                  ChangeJson change = change(history, step, authors.get(step.sequence()));
                  long more =
                      Math.max(
                          0,
                          step.stored().length + change.heapBytes() - HISTORY_BYTES / 2 - held[0]);
                  call.hold(more);
                  held[0] += more;
                  return change;
                })
            .iterator());
  }

  private static ChangeJson change(ZoneHistory history, Step step, @Nullable Author author) {
    ChangeJson change = ChangeJson.of(step.delta(), author);
    for (int index = 0; index < step.pieces(); index++) {
      change = change.with(history.piece(step, index).delta());
    }
    return change;
  }

  private void requireRoom() {
    if (island.state().log().diskNearlyFull()) {
      throw new Refusal(
          Refusal.Reason.DISK_FULL,
          "the disk is nearly full, so zones are not taken until space is freed");
    }
  }

  static long boundOrUsual(Call call, Orders orders, Island island) {
    Name apex = Orders.zone(call);
    return call.parameter("stale_after_s").isPresent()
        ? bound(call)
        : orders.read(() -> island.feeds().usualBound(apex));
  }

  private static long bound(Call call) {
    return Math.min(Orders.number(call, "stale_after_s"), Long.MAX_VALUE / 1000) * 1000;
  }
}
