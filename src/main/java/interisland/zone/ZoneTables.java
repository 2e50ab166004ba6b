package interisland.zone;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import interisland.base.time.Loop;
import interisland.dns.Name;
import interisland.dns.Rr;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The editor of an island's zones. The state loop owns it. Whether {@link #snapshot} gives a new
 * object depends only on the calls made, never on how the tables happen to be packed.
 */
public final class ZoneTables implements ZoneEditor {
  /** From this many names on, a zone is too large to be written or kept whole without need. */
  public static final int LARGE_NAMES = 100_000;

  /** A zone as it will be in the next snapshot. */
  private static final class Held {
    final Contents contents;
    ZoneInfo info;
    Head head;
    @Nullable Rr soa;
    @Nullable Revision revision;

    Held(Contents contents, ZoneInfo info, Head head, @Nullable Rr soa) {
      this.contents = contents;
      this.info = info;
      this.head = head;
      this.soa = soa;
    }

    boolean isShown() {
      return soa != null && !info.withheld();
    }

    /** The contents, once any open revision has been taken back. */
    Contents unrevised() {
      if (revision != null) {
        revision.close();
        contents.revert(revision.base(), revision.baseSummary());
        revision = null;
      }
      return contents;
    }

    TableZone freeze(boolean former) {
      return revision == null
          ? new TableZone(contents.writer().freeze(), contents.summary(), info, head, soa, former)
          : new TableZone(revision.base(), revision.baseSummary(), info, head, soa, former);
    }
  }

  private final long largeNames;
  private final Executor loaders;
  private final Map<Slot, Held> held = new HashMap<>();

  /** The zones that differ from the last snapshot, and whether the listener is to hear of each. */
  private final Map<Slot, Boolean> changed = new LinkedHashMap<>();

  private final Map<Name, Tidier> untidy = new HashMap<>();
  private final Node scratch = new Node();
  private NameTrie<TableZone> zones = new NameTrie<>();
  private NameTrie<TableZone> formers = new NameTrie<>();
  private NameTrie<Claim> claims = new NameTrie<>();
  private NameTrie<List<Caveat>> caveats = new NameTrie<>();
  private Ancestors aboveZones = Ancestors.NONE;
  private Ancestors aboveClaims = Ancestors.NONE;
  private Map<String, Long> confirmations = new HashMap<>();
  private ZoneChanges changes = new ZoneChanges();
  private long editedBytes;
  private long partialBytes;
  private boolean confirmationsShared;
  private Consumer<Name> listener = _ -> {};
  private @Nullable TableZones snapshot;
  private Runnable requireOwner = () -> {};

  public ZoneTables() {
    this(LARGE_NAMES, Runnable::run);
  }

  /**
   * A zone of {@code largeNames} or more is saved by its changes. The owner waits for what it gives
   * to the {@code loaders}.
   */
  public ZoneTables(long largeNames, Executor loaders) {
    this.loaders = loaders;
    this.largeNames = largeNames;
  }

  /** The off-heap memory of every zone table in this process, that of old snapshots included. */
  public static long offHeapBytes() {
    return OffHeap.allocatedBytes();
  }

  @Override
  public void confineTo(Loop owner) {
    requireOwner = owner::requireTurn;
  }

  @Override
  public Zones snapshot() {
    return freeze();
  }

  @Override
  public Builder newBuilder(Name apex) {
    return new ZoneBuilder(apex);
  }

  @Override
  public void install(Zone built, ZoneInfo info, Head head) {
    add(
        Slot.of(built.apex()),
        new Held(((TableZone) built).claimContents(), info, head, built.soa()));
    supersede(built.apex());
  }

  @Override
  public @Nullable Revision revise(Name apex) {
    requireOwner.run();
    Held zone = held.get(Slot.of(apex));
    if (zone == null || !zone.contents.summary().whole()) {
      return null;
    }
    return revise(zone);
  }

  @Override
  public Revision revisePartial(Name apex) {
    requireOwner.run();
    return revise(requireNonNull(held.get(Slot.of(apex))));
  }

  private Revision revise(Held zone) {
    zone.revision =
        new Revision(zone.unrevised().noting(), zone.head, requireNonNull(zone.soa), scratch);
    return zone.revision;
  }

  @Override
  public void commit(Revision revision, Rr soa, Head head) {
    requireOwner.run();
    if (!revision.isOpen()) {
      throw new IllegalStateException(revision.apex() + " changed under a draft");
    }
    revision.close();
    Held zone = requireNonNull(held.get(Slot.of(revision.apex())));
    zone.revision = null;
    written(Slot.of(revision.apex()), zone.contents.takeWritten());
    zone.soa = soa;
    zone.head = head;
    changed.merge(Slot.of(revision.apex()), zone.info.withheld(), Boolean::logicalOr);
    snapshot = null;
  }

  @Override
  public void installPartial(Name apex, ZoneInfo info, Head head) {
    add(
        Slot.of(apex),
        new Held(Contents.empty(apex, false, ShardImage.Room.BUSY), info, head, null));
  }

  @Override
  public void remove(Name apex) {
    remove(Slot.of(apex));
  }

  private void remove(Slot slot) {
    Held old = takeOut(slot);
    if (old != null) {
      old.contents.writer().retire();
    }
  }

  private @Nullable Held takeOut(Slot slot) {
    requireOwner.run();
    Held old = held.remove(slot);
    if (old != null) {
      var _ = old.unrevised();
      if (!slot.former()) {
        untidy.remove(slot.apex());
      }
      changes.changed(slot);
      changed.put(slot, true);
      snapshot = null;
    }
    return old;
  }

  @Override
  public void makeFormer(Name apex) {
    Zone zone = freeze().get(apex);
    if (zone == null
        || zone.whole()
        || zone.size() == 0
        || !requireNonNull(held.get(Slot.of(apex))).isShown()) {
      return;
    }
    long confirmedAt = freeze().confirmedAt(zone);
    Held old = requireNonNull(takeOut(Slot.of(apex)));
    old.info = old.info.withConfirmedAt(confirmedAt);
    add(new Slot(apex, true), old);
    installPartial(apex, zone.info(), zone.head());
  }

  @Override
  public void dropFormer(Name apex, Name name) {
    Slot slot = new Slot(apex, true);
    if (hold(slot, name, null).summary().size() == 0) {
      remove(slot);
    }
  }

  @Override
  public void removeFormer(Name apex) {
    remove(new Slot(apex, true));
  }

  /** A replica that is being filled again at the very same version takes no serial back. */
  private void supersede(Name apex) {
    Held former = held.get(new Slot(apex, true));
    Held zone = requireNonNull(held.get(Slot.of(apex)));
    if (former != null
        && zone.isShown()
        && (zone.contents.summary().whole()
            || !Objects.equals(zone.soa, former.soa)
            || zone.head.epoch() != former.head.epoch()
            || zone.head.sequence() != former.head.sequence())) {
      removeFormer(apex);
    }
  }

  @Override
  public void put(Name apex, Name owner, List<Rr> records) {
    Contents contents = change(apex).unrevised().noting();
    contents.put(owner, Records.pack(records), scratch);
    written(Slot.of(apex), contents.takeWritten());
  }

  @Override
  public void hold(Name apex, Name name, @Nullable Verdict verdict) {
    var _ = hold(Slot.of(apex), name, verdict);
  }

  private Contents hold(Slot slot, Name name, @Nullable Verdict verdict) {
    Contents contents = change(slot).unrevised().noting();
    contents.hold(name, verdict);
    written(slot, contents.takeWritten());
    return contents;
  }

  @Override
  public void advance(Name apex, Rr soa, Head head) {
    Held zone = change(apex);
    zone.soa = soa;
    zone.head = head;
    supersede(apex);
  }

  @Override
  public void setInfo(Name apex, ZoneInfo info) {
    Held zone = change(apex);
    zone.info =
        info.withReasons(zone.info.reasons())
            .withBarred(zone.info.barred())
            .withUnsound(zone.info.unsound());
  }

  @Override
  public void withhold(Name apex, Behind reason, boolean holds) {
    Held zone = change(apex);
    zone.info = zone.info.with(reason, holds);
    supersede(apex);
  }

  @Override
  public void bar(Name apex, boolean barred) {
    Held zone = change(apex);
    zone.info = zone.info.withBarred(barred);
    supersede(apex);
  }

  @Override
  public void setUnsound(Name apex, boolean unsound) {
    Held zone = change(apex);
    zone.info = zone.info.withUnsound(unsound);
    supersede(apex);
  }

  @Override
  public void onChange(Consumer<Name> newListener) {
    listener = newListener;
  }

  /** Replaces all claims. */
  public void setClaims(List<Claim> list) {
    claims.values().forEach(old -> setClaim(old.suffix(), null));
    list.forEach(claim -> setClaim(claim.suffix(), claim));
  }

  @Override
  public void setClaim(Name suffix, @Nullable Claim claim) {
    requireOwner.run();
    Claim old = claims.get(suffix.wire(), 0, suffix.length());
    if (old != null && old.cuts()) {
      aboveClaims = aboveClaims.without(suffix);
    }
    if (claim != null && claim.cuts()) {
      aboveClaims = aboveClaims.with(suffix);
    }
    claims = claims.with(suffix, claim);
    changes.origins.claims.put(suffix, Optional.ofNullable(claim));
    snapshot = null;
  }

  @Override
  public void setCaveat(Caveat caveat, boolean stands) {
    requireOwner.run();
    Name name = caveat.name();
    List<Caveat> here =
        new ArrayList<>(requireNonNullElse(caveats.get(name.wire(), 0, name.length()), List.of()));
    here.remove(caveat);
    if (stands) {
      here.add(caveat);
      here.sort(Comparator.comparing(Caveat::island));
    }
    caveats = caveats.with(name, here.isEmpty() ? null : List.copyOf(here));
    changes.origins.caveats.put(caveat, stands);
    snapshot = null;
  }

  @Override
  public void setConfirmedAt(String origin, long time) {
    requireOwner.run();
    if (confirmationsShared) {
      confirmations = new HashMap<>(confirmations);
      confirmationsShared = false;
    }
    confirmations.put(origin, time);
    changes.origins.confirmations.put(origin, time);
    snapshot = null;
  }

  private void written(Slot slot, WrittenEntries entries) {
    editedBytes += entries.bytes();
    changes.written(slot, entries);
  }

  @Override
  public long editedBytes() {
    return editedBytes;
  }

  @Override
  public long changedBytes() {
    requireOwner.run();
    return changes.bytes();
  }

  @Override
  public byte @Nullable [] takeChanges() {
    byte[] encoded = changes.encode(freeze());
    changes = new ZoneChanges();
    return encoded;
  }

  @Override
  public void redo(byte[] encoded) {
    redo(encoded, List::of);
  }

  private void redo(byte[] encoded, Function<TableWriter, List<TableWriter>> parts) {
    requireOwner.run();
    ZoneChanges.redo(
        encoded,
        new ZoneChanges.Target() {
          @Override
          public void setOrigins(Origins origins) {
            take(origins);
          }

          @Override
          public void changeOrigins(OriginChanges changed) {
            changed.applyTo(ZoneTables.this);
          }

          @Override
          public void remove(Slot slot) {
            ZoneTables.this.remove(slot);
          }

          @Override
          public List<TableWriter> describe(Description next, boolean replaced) {
            if (replaced) {
              add(next, Contents.empty(next.apex(), next.summary().whole(), ShardImage.Room.BUSY));
            }
            Held zone = change(next.slot());
            zone.unrevised().setSummary(next.summary());
            zone.info = next.info();
            zone.head = next.head();
            zone.soa = next.soa();
            return parts.apply(zone.contents.writer());
          }
        },
        loaders);
    changes = new ZoneChanges();
  }

  @Override
  public Runnable save(Path file, @Nullable Path previous) {
    List<TableZones> unsaved = new ArrayList<>(List.of(freeze()));
    return () -> SavedZones.write(unsaved::removeFirst, largeNames, file, previous);
  }

  /** Throws if the bytes of a file that {@link #save} wrote are damaged. */
  public static void check(Path file, InputStream bytes) throws IOException {
    ZoneFrames.check(file, bytes);
  }

  @Override
  public LongSupplier digest(long turn) {
    TableZones now = freeze();
    return () -> ZoneDigest.of(now, turn);
  }

  @Override
  public Draft draft(Path file) {
    ZoneTables drafted = new ZoneTables(largeNames, loaders);
    CompletableFuture<SavedZones> saved =
        CompletableFuture.supplyAsync(() -> drafted.read(file), loaders);
    RedoQueue queue =
        new RedoQueue(
            saved,
            SavedZones.bytes(file),
            changes -> drafted.redo(changes, TableWriter::parts),
            loaders);
    return new Draft() {
      @Override
      public void redo(byte[] encoded) {
        queue.add(encoded);
      }

      @Override
      public boolean isLoading() {
        return !saved.isDone();
      }

      @Override
      public void finish() {
        queue.finish();
      }

      @Override
      public void adopt() {
        finish();
        replaceWith(drafted, saved.join());
      }
    };
  }

  private SavedZones read(Path file) {
    SavedZones saved = SavedZones.read(file, loaders);
    for (SavedZones.Loaded zone : saved.zones()) {
      add(zone.description(), zone.contents());
    }
    take(saved.origins());
    changed.clear();
    return saved;
  }

  private void replaceWith(ZoneTables drafted, SavedZones saved) {
    List.copyOf(held.keySet()).forEach(this::remove);
    drafted.held.values().forEach(zone -> zone.contents.writer().join());
    drafted.held.forEach(this::add);
    claims = drafted.claims;
    caveats = drafted.caveats;
    aboveClaims = drafted.aboveClaims;
    confirmations = drafted.confirmations;
    changes = new ZoneChanges();
    snapshot = null;
    freeze();
    for (SavedZones.Loaded zone : saved.zones()) {
      Slot slot = zone.description().slot();
      if (!drafted.changed.containsKey(slot)) {
        requireNonNull(freeze().at(slot)).savedAs = zone.savedAs();
      }
    }
  }

  @Override
  public void tidy() {
    requireOwner.run();
    untidy.entrySet().removeIf(entry -> tidy(entry.getKey(), entry.getValue()));
  }

  /** Returns whether the zone is now tidy. */
  private boolean tidy(Name apex, Tidier tidier) {
    Held zone = requireNonNull(held.get(Slot.of(apex)));
    if (changed.containsKey(Slot.of(apex))
        || (zone.revision != null && zone.revision.hasChanges())) {
      return false;
    }
    TableWriter writer = zone.unrevised().writer();
    if (tidier.turn()) {
      requireNonNull(zones.get(apex.wire(), 0, apex.length())).moved(writer.freeze());
    }
    return tidier.isDone();
  }

  private TableZones freeze() {
    requireOwner.run();
    if (snapshot == null) {
      // Removing one by one costs nothing for the room that a large batch left in the set.
      for (var rest = changed.entrySet().iterator(); rest.hasNext(); rest.remove()) {
        Map.Entry<Slot, Boolean> change = rest.next();
        Name apex = change.getKey().apex();
        if (change.getKey().former()) {
          freezeFormer(change.getKey());
          continue;
        }
        if (change.getValue()) {
          listener.accept(apex);
        }
        Held zone = held.get(Slot.of(apex));
        if (zone != null && Tidier.mayBeDue(zone.contents.writer())) {
          untidy.computeIfAbsent(apex, _ -> new Tidier(zone.contents.writer()));
        }
        TableZone before = zones.get(apex.wire(), 0, apex.length());
        if ((zone == null) != (before == null)) {
          aboveZones = zone == null ? aboveZones.without(apex) : aboveZones.with(apex);
        }
        TableZone after = zone == null ? null : zone.freeze(false);
        partialBytes += heldBytes(after) - heldBytes(before);
        zones = zones.with(apex, after);
      }
      confirmationsShared = true;
      snapshot =
          new TableZones(
              zones,
              formers,
              claims,
              caveats,
              confirmations,
              aboveZones,
              aboveClaims,
              partialBytes);
    }
    return snapshot;
  }

  private void freezeFormer(Slot slot) {
    Name apex = slot.apex();
    Held zone = held.get(slot);
    TableZone after = zone == null ? null : zone.freeze(true);
    partialBytes += heldBytes(after) - heldBytes(formers.get(apex.wire(), 0, apex.length()));
    formers = formers.with(apex, after);
  }

  private static long heldBytes(@Nullable TableZone zone) {
    return zone == null ? 0 : zone.summary().heldBytes();
  }

  private void take(Origins origins) {
    setClaims(origins.claims());
    caveats = new NameTrie<>();
    origins.caveats().forEach(caveat -> setCaveat(caveat, true));
    confirmations = origins.confirmations();
  }

  private void add(Description zone, Contents contents) {
    add(zone.slot(), new Held(contents, zone.info(), zone.head(), zone.soa()));
  }

  private void add(Slot slot, Held zone) {
    remove(slot);
    held.put(slot, zone);
    changes.replaced(slot, zone.contents.writer().latest());
    change(slot);
  }

  private Held change(Name apex) {
    return change(Slot.of(apex));
  }

  private Held change(Slot slot) {
    requireOwner.run();
    Held zone = held.get(slot);
    if (zone == null) {
      throw new IllegalArgumentException("no zone " + slot.apex() + " is held");
    }
    changed.put(slot, true);
    changes.changed(slot);
    snapshot = null;
    return zone;
  }
}
