package interisland.external.xfr;

import static java.util.Objects.requireNonNull;

import interisland.base.codec.ByteReader;
import interisland.base.codec.ByteWriter;
import interisland.base.health.Refusal;
import interisland.base.time.SetBack;
import interisland.cluster.state.StateContext;
import interisland.dns.Delta;
import interisland.dns.Name;
import interisland.dns.Rr;
import interisland.dns.Serials;
import interisland.external.xfr.UpstreamCommand.Advance;
import interisland.external.xfr.UpstreamCommand.Install;
import interisland.origin.serial.OwnSerials;
import interisland.origin.serial.PrimarySerials;
import interisland.origin.zones.FollowedPlaces;
import interisland.origin.zones.LastUpdates;
import interisland.origin.zones.Uploads;
import interisland.origin.zones.Uploads.Upload;
import interisland.zone.Behind;
import interisland.zone.NameRoom;
import interisland.zone.Zone;
import interisland.zone.ZoneEditor;
import interisland.zone.ZoneInfo;
import interisland.zone.Zones;
import interisland.zone.delta.CopyCodec;
import interisland.zone.journal.Draft;
import interisland.zone.journal.Ledger;
import interisland.zone.journal.PackedPart;
import interisland.zone.journal.Pieces;
import interisland.zone.journal.Step;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * What a primary's copies, deltas and confirmations do to this island's zones. None of them takes a
 * serial back without an operator's leave (P2). The state loop owns it.
 */
final class FollowedZones {
  /** The large delta whose first parts the ledger has staged, as so many pieces. */
  private record Staged(long series, int parts, int pieces) {}

  private final StateContext replica;
  private final Ledger ledger;
  private final FollowedPlaces places;
  private final OwnSerials serials;
  private final PrimarySerials primaries;
  private final LastUpdates lastUpdates;
  private final Consumer<Name> infoChanged;
  private final BooleanSupplier wasRestored;

  /** Zones that have yet to be compared whole with their primary's copy. */
  private final MirroredTable<Name, Boolean> unchecked;

  /** Zones whose next copy may skip serials. If the value is true, it may have any serial. */
  private final MirroredTable<Name, Boolean> rewound;

  /** Zones that have not been compared whole since a restore or an upgrade. */
  private final MirroredTable<Name, Boolean> restored;

  private final MirroredTable<Name, Staged> staged;

  /** First copies that are on their way through the log. */
  final Uploads copies;

  FollowedZones(
      StateContext replica,
      Ledger ledger,
      FollowedPlaces places,
      Consumer<Name> infoChanged,
      BooleanSupplier wasRestored,
      ByteWriter uncheckedPrefix,
      ByteWriter rewoundPrefix,
      ByteWriter stagedPrefix,
      ByteWriter restoredPrefix,
      Uploads copies) {
    this.copies = copies;
    this.replica = replica;
    this.ledger = ledger;
    this.places = places;
    this.infoChanged = infoChanged;
    this.wasRestored = wasRestored;
    serials = new OwnSerials(replica, ledger);
    primaries = new PrimarySerials(replica, ledger);
    lastUpdates = new LastUpdates(replica.store());
    unchecked = new MirroredTable<>(replica.store(), uncheckedPrefix, Name.class, Boolean.class);
    rewound = new MirroredTable<>(replica.store(), rewoundPrefix, Name.class, Boolean.class);
    restored = new MirroredTable<>(replica.store(), restoredPrefix, Name.class, Boolean.class);
    staged = new MirroredTable<>(replica.store(), stagedPrefix, Name.class, Staged.class);
  }

  void reload() {
    unchecked.reload();
    rewound.reload();
    restored.reload();
    staged.reload();
    copies.reload();
  }

  /** The island's own whole zone at an apex. */
  @Nullable Zone get(Name apex) {
    Zone zone = replica.zones().snapshot().get(apex);
    return zone != null && zone.whole() && zone.info().origin().equals(replica.island())
        ? zone
        : null;
  }

  /** The zone, if it is known to be a version of its primary's. Any thread may call. */
  @Nullable Zone checked(Name apex, Zones zones) {
    Zone held = unchecked.get(apex) != null ? null : zones.get(apex);
    // A zone may have been added by other means while the first copy was awaited.
    return held != null
            && held.whole()
            && held.info().origin().equals(replica.island())
            && held.info().confirmedAt() >= 0
        ? held
        : null;
  }

  /** The last transaction of a zone, if it is kept and is small. */
  @Nullable Step lastStep(Name apex) {
    Zone zone = get(apex);
    long before = zone == null ? -1 : zone.head().sequence() - 1;
    if (zone == null
        || before < ledger.oldestSequence(apex)
        || ledger.historyBytes(apex, before) > LastSteps.MAX_BYTES) {
      return null;
    }
    Step step = ledger.history(apex, before, LastSteps.MAX_BYTES).getFirst();
    return step.pieces() == 0 ? step : null;
  }

  boolean isOtherwiseHeld(Name apex) {
    return get(apex) == null
        && replica.zones().snapshot().get(apex) != null
        && !places.mayReplaceReplica(apex);
  }

  boolean isRewound(Name apex) {
    return Objects.requireNonNullElse(rewound.get(apex), false);
  }

  boolean maySkip(Name apex) {
    return rewound.get(apex) != null;
  }

  void markRestored(Name apex) {
    restored.put(apex, true);
  }

  boolean isRestored(Name apex) {
    return restored.get(apex) != null;
  }

  boolean awaitsComparison(Name apex) {
    Zone zone = get(apex);
    return isRestored(apex) || (zone != null && zone.info().behind());
  }

  /** Puts a zone that is here already under a source, in place of the old one if any. */
  void attach(Source source, @Nullable Source old) {
    places.dropReplica(source.apex());
    Zone zone = get(source.apex());
    if (zone != null) {
      // A server may choose among several versions of a zone by the key.
      if (old == null
          || !old.primary().hasAddressOf(source.primary())
          || !Objects.equals(old.primary().key(), source.primary().key())
          || !Objects.equals(old.member(), source.member())) {
        unchecked.put(source.apex(), true);
      }
      // Before `resume`, the order is taken to repeat a forgotten one, after which no ceiling bound
      // the zone.
      boolean repeated = old == null && zone.info().barred();
      if (repeated) {
        markRestored(zone.apex());
      }
      if (old == null) {
        serials.follow(zone, repeated);
        lastUpdates.follow(zone);
      }
      boolean restated =
          old == null || source.member() == null || old.staleAfterMs() != source.staleAfterMs();
      long confirmedAt = old == null ? replica.time() : zone.info().confirmedAt();
      // The primary numbers the zone from now on, so any wait for a serial is a wait for it.
      replica.zones().withhold(source.apex(), Behind.SERIAL, false);
      replica.zones().withhold(source.apex(), Behind.PRIMARY, zone.info().behind() || repeated);
      setInfo(
          source.apex(),
          new ZoneInfo(
              replica.island(), restated ? source.staleAfterMs() : bound(source), confirmedAt));
    }
  }

  /** A zone that is here has its own bound, which an operator may have set. */
  private long bound(Source source) {
    Zone zone = get(source.apex());
    return zone == null ? source.staleAfterMs() : zone.info().staleAfterMs();
  }

  void detach(Name apex, boolean drop) {
    Zone zone = get(apex);
    if (zone != null && drop) {
      serials.end(zone);
    } else if (zone != null
        && zone.info().behind()
        && (!zone.info().barred() || serials.isUnbounded(apex))) {
      // A barred zone is let through: before `resume`, the order is taken to repeat a forgotten
      // one, after which the ceiling bound the zone. Above the ceiling there was no such order.
      throw new Refusal(
          Refusal.Reason.CONFLICT,
          "no primary has confirmed %s since the restore, so clients may have seen a later serial. Accept that with `interisland rewind %1$s`, or give --drop"
              .formatted(apex));
    } else if (zone != null) {
      boolean waits = serials.stopFollowing(zone);
      lastUpdates.reassess(zone);
      replica.zones().withhold(apex, Behind.PRIMARY, false);
      replica.zones().withhold(apex, Behind.SERIAL, waits);
      setInfo(apex, zone.info().withConfirmedAt(ZoneInfo.WITH_ORIGIN));
    }
    settle(apex);
  }

  /** Why a zone that is not shown may not begin with this copy, or null if it may. */
  @Nullable String objection(Zone copy) {
    Name apex = copy.apex();
    int serial = Serials.of(requireNonNull(copy.soa()));
    Integer forgotten = primaries.shown(apex);
    if (forgotten != null && !Serials.isAtLeast(serial, forgotten)) {
      return RefreshFailure.older(serial, forgotten);
    }
    if (isRewound(apex) || get(apex) != null) {
      return null;
    }
    int last = serials.lastSerial(apex).orElse(serial);
    if (!Serials.isAtLeast(serial, last)) {
      return RefreshFailure.older(serial, last);
    }
    Predicate<byte[]> promise = serial == last ? places.promise(apex) : null;
    boolean differs =
        serials.differs(copy) || (promise != null && !promise.test(Ledger.Copy.of(copy).digest()));
    return differs ? RefreshFailure.DIFFERENT : null;
  }

  /** The serial at which a deed handed over an awaited zone, unless an order lets it be skipped. */
  OptionalInt handedOverAt(Name apex) {
    return places.promise(apex) == null || get(apex) != null || maySkip(apex)
        ? OptionalInt.empty()
        : serials.lastSerial(apex);
  }

  void hadFollowed(Name apex, int serial) {
    Zone zone = replica.zones().snapshot().get(apex);
    if (zone == null || zone.info().withheld()) {
      primaries.noteShown(apex, serial);
    }
  }

  void keep(UpstreamCommand.CopyPart part) {
    Name apex = part.source().apex();
    Upload before = new Upload(part.series(), part.index());
    if (part.index() > 0 && !before.equals(copies.stored(apex))) {
      throw overtaken();
    }
    copies.add(apex, before, part.bytes(), part.last(), null);
  }

  /** {@code after} is the serial that the copy supersedes, if it does. */
  void install(UpstreamCommand.InstallParts install, @Nullable Integer after) {
    Name apex = install.source().apex();
    Upload whole = new Upload(install.series(), install.parts());
    if (!whole.equals(copies.stored(apex))) {
      throw overtaken();
    }
    install(install.source(), copies.result(apex, whole, null), install.confirmedAt(), after);
  }

  void install(Install install) {
    ZoneEditor.Builder builder = replica.zones().newBuilder(install.source().apex());
    install.parts().forEach(part -> CopyCodec.decode(part, builder::add));
    install(install.source(), Ledger.Copy.of(builder.finish()), install.confirmedAt(), null);
  }

  /**
   * Takes a zone's first copy, or one that is rewound or supersedes a serial. One from before the
   * primary's serial was confirmed at 0.
   */
  private void install(Source source, Ledger.Copy copy, long confirmedAt, @Nullable Integer after) {
    Name apex = source.apex();
    Zone old = get(apex);
    Zone built = copy.built();
    boolean due =
        after != null
            ? old != null && Serials.of(requireNonNull(old.soa())) == after
            : old == null ? objection(built) == null : isRewound(apex);
    if (!due) {
      throw overtaken();
    }
    serials.admitFromPrimary(apex, Serials.of(requireNonNull(built.soa())));
    // A restored island may have shown later serials, in the life that it lost.
    boolean withheld = confirmedAt == 0 && wasRestored.getAsBoolean();
    ZoneInfo info =
        new ZoneInfo(replica.island(), bound(source), confirmedAt).with(Behind.PRIMARY, withheld);
    settle(apex);
    if (confirmedAt == 0) {
      unchecked.put(apex, true);
    }
    if (old == null) {
      lastUpdates.forget(apex);
      serials.beginFollowing(copy, info);
    } else {
      serials.replaceFollowed(old, copy, info);
    }
  }

  /** Returns the serial that the zone has reached. */
  int advance(Advance advance) {
    Draft draft = following(advance, ledger::draft);
    for (ByteReader in = new ByteReader(advance.deltas()); in.remaining() > 0; ) {
      apply(draft, Delta.read(in));
    }
    return commit(advance, draft);
  }

  int advance(UpstreamCommand.Part part) {
    Name apex = part.advance().source().apex();
    Draft draft = following(part.advance(), zone -> ledger.draftForPart(zone, part.index()));
    if (part.index() > 0
        && !new Staged(part.series(), part.index(), draft.pieces()).equals(staged.get(apex))) {
      throw overtaken();
    }
    ByteReader in = new ByteReader(part.advance().deltas());
    Rr soa = Rr.read(in);
    Pieces.Part edits = PackedPart.read(in, draft);
    if (part.last()) {
      apply(draft, new Delta(soa, edits.deletes(), edits.adds()));
      return commit(part.advance(), draft);
    }
    RepeatedAdditions.apply(
        draft, edits.deletes(), edits.adds(), adds -> draft.applyPiece(edits.deletes(), adds));
    ledger.stage(draft);
    staged.put(apex, new Staged(part.series(), part.index() + 1, draft.pieces()));
    return Serials.of(draft.soa());
  }

  private static void apply(Draft draft, Delta delta) {
    RepeatedAdditions.apply(
        draft,
        delta.deletes(),
        delta.adds(),
        adds -> draft.apply(new Delta(delta.soa(), delta.deletes(), adds)));
  }

  private Draft following(Advance advance, Function<Name, Draft> drafting) {
    Zone zone = get(advance.source().apex());
    if (zone == null || Serials.of(requireNonNull(zone.soa())) != advance.serial()) {
      throw overtaken();
    }
    return drafting.apply(zone.apex());
  }

  private int commit(Advance advance, Draft draft) {
    Name apex = advance.source().apex();
    serials.admitFromPrimary(apex, Serials.of(draft.soa()));
    ledger.commit(draft);
    if (requireNonNull(get(apex)).info().confirmedAt() == ZoneInfo.WITH_ORIGIN) {
      replica.zones().withhold(apex, Behind.SERIAL, false); // its primary numbers it from now on
      show(advance.source(), advance.confirmedAt());
    }
    if (advance.confirmedAt() == 0) {
      dropUnfinished(apex);
    } else {
      settle(apex);
      serials.confirmed(apex);
    }
    return Serials.of(draft.soa());
  }

  /** The primary has the zone's serial, so a zone that a restore withheld is shown. */
  void confirm(Source source, long at) {
    show(source, at);
    if (maySkip(source.apex())) {
      rewound.put(source.apex(), null);
    }
  }

  void redate(Name apex, SetBack step) {
    Zone zone = get(apex);
    if (zone != null && zone.info().confirmedAt() > step.after()) {
      setInfo(apex, zone.info().withConfirmedAt(step.correct(zone.info().confirmedAt())));
    }
  }

  /** Whether a clock that has since been set back dated the zone's confirmation. */
  boolean isMisdated(Name apex, long now) {
    Zone zone = get(apex);
    return zone != null && zone.info().credibleAt(now) != zone.info().confirmedAt();
  }

  /**
   * Corrects a confirmation that is dated in the future, or the zone would turn fresh when that
   * time comes.
   */
  void mendDate(Name apex) {
    if (isMisdated(apex, replica.time())) {
      ZoneInfo info = requireNonNull(get(apex)).info();
      setInfo(apex, info.withConfirmedAt(info.credibleAt(replica.time())));
    }
  }

  /** Dates a zone well past its bound, so that every island marks its answers stale. */
  void outdate(Name apex) {
    ZoneInfo info = requireNonNull(get(apex)).info();
    setInfo(apex, info.withConfirmedAt(info.pastBoundAt(replica.time())));
  }

  /** Lets a newer copy take the place of the serials before it, until the zone is up to date. */
  void allowSkipping(Name apex) {
    rewound.put(apex, false);
  }

  void takeAnySerial(Name apex) {
    unchecked.put(apex, true);
    rewound.put(apex, true);
    primaries.forgetShown(apex);
  }

  /**
   * Shows a zone that a restore withheld, or lets its first copy come. Returns whether there was
   * one.
   */
  boolean showUnconfirmed(Name apex) {
    Zone zone = get(apex);
    if (zone == null) {
      return restored.put(apex, null) != null;
    }
    if (!zone.info().behind()) {
      return false;
    }
    replica.zones().withhold(apex, Behind.PRIMARY, false);
    setInfo(apex, zone.info());
    serials.confirmed(apex);
    return true;
  }

  static Refusal overtaken() {
    return new Refusal(
        Refusal.Reason.UNAVAILABLE, "the zone or its primary changed during the transfer");
  }

  private void settle(Name apex) {
    unchecked.put(apex, null);
    rewound.put(apex, null);
    restored.put(apex, null);
    dropUnfinished(apex);
  }

  private void dropUnfinished(Name apex) {
    if (copies.stored(apex) != null) {
      copies.drop(apex);
    }
    if (staged.get(apex) != null) {
      staged.put(apex, null);
      ledger.unstage(apex);
    }
  }

  private void show(Source source, long confirmedAt) {
    replica.zones().withhold(source.apex(), Behind.PRIMARY, false);
    setInfo(source.apex(), new ZoneInfo(replica.island(), bound(source), confirmedAt));
  }

  private void setInfo(Name apex, ZoneInfo info) {
    replica.zones().setInfo(apex, info);
    infoChanged.accept(apex);
  }

  NameRoom nameRoom() {
    return ledger.nameRoom();
  }
}
