package interisland.origin.update;

import static java.util.Objects.requireNonNull;

import interisland.base.codec.ByteReader;
import interisland.base.health.Refusal;
import interisland.base.store.Keyspace;
import interisland.cluster.state.StateContext;
import interisland.cluster.state.StateModule;
import interisland.dns.Name;
import interisland.dns.Serials;
import interisland.origin.serial.Headroom;
import interisland.origin.serial.SerialLimits;
import interisland.origin.suffixes.LocalApexes;
import interisland.origin.suffixes.OwnSuffixes;
import interisland.origin.update.UpdateCommand.Requests;
import interisland.origin.zones.LastUpdates;
import interisland.zone.Claim;
import interisland.zone.NameRoom;
import interisland.zone.Zone;
import interisland.zone.Zones;
import interisland.zone.journal.Draft;
import interisland.zone.journal.Ledger;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** Applies clients' updates through the ledger. The state loop owns it. */
public final class UpdateSubject implements StateModule<UpdateCommand> {
  /** A request of up to this size has a row for each of its names in {@link LastChanges}. */
  private static final int FEW_BYTES = 4096;

  private final StateContext replica;
  private final Ledger ledger;
  private final Predicate<Name> followsPrimary;
  private final Staging staging;
  private final Receipts receipts;
  private final SigningOrder signingOrder;
  private final LastChanges lastChanges;
  private final Headroom headroom;
  private final LastUpdates lastUpdates;
  private Predicate<Name> hasSecondary = _ -> false;

  /** The predicate says which zones are copies from another server. It reads replicated state. */
  public UpdateSubject(StateContext replica, Ledger ledger, Predicate<Name> followsPrimary) {
    headroom = new Headroom(replica, ledger);
    lastUpdates = new LastUpdates(replica.store());
    this.replica = replica;
    this.ledger = ledger;
    this.followsPrimary = followsPrimary;
    lastChanges = new LastChanges(replica);
    staging =
        new Staging(
            replica,
            ledger,
            this::checkUpdatable,
            draft -> open(draft, new SerialLimits(replica)),
            lastChanges);
    receipts = new Receipts(replica);
    signingOrder = new SigningOrder(replica);
  }

  /** Takes the test of which zones have a secondary. It reads replicated state. */
  public void connect(Predicate<Name> zoneHasSecondary) {
    hasSecondary = zoneHasSecondary;
  }

  public LastChanges lastChanges() {
    return lastChanges;
  }

  StateContext replica() {
    return replica;
  }

  NameRoom nameRoom() {
    return ledger.nameRoom();
  }

  Headroom headroom() {
    return headroom;
  }

  Staging staging() {
    return staging;
  }

  @Override
  public void reload() {
    staging.reload();
    receipts.reload();
    signingOrder.reload();
    lastChanges.reload();
  }

  @Override
  public void finishEntry() {
    lastChanges.finishEntry();
  }

  @Override
  public void lead() {
    staging.lead();
  }

  @Override
  public Keyspace keyspace() {
    return Keyspace.UPDATE;
  }

  @Override
  public Class<UpdateCommand> commands() {
    return UpdateCommand.class;
  }

  @Override
  public Object apply(UpdateCommand command) {
    return ledger.bounded(() -> run(command));
  }

  private Object run(UpdateCommand command) {
    return switch (command) {
      case Requests requests -> apply(requests.requests());
      case UpdateCommand.Begin begin -> staging.begin(begin.zone());
      case UpdateCommand.Part part -> List.of(staging.add(part));
      case UpdateCommand.Abandon abandon -> {
        staging.abandon(abandon.id(), abandon.steps());
        yield List.of();
      }
    };
  }

  private List<Object> apply(List<byte[]> requests) {
    Map<Name, OpenZone> opened = new LinkedHashMap<>();
    SerialLimits limits = new SerialLimits(replica);
    Function<Name, OpenZone> opener = apex -> open(draft(apex), limits);
    Function<Name, OpenZone> zones = apex -> opened.computeIfAbsent(apex, opener);
    List<Object> results = new ArrayList<>();
    for (byte[] request : requests) {
      ByteReader in = new ByteReader(request);
      Lease lease = Lease.read(in);
      int first = in.u8();
      Editor editor = first == Requests.FROM ? Editor.read(in) : Editor.UNKNOWN;
      Function<Name, OpenZone> its = apex -> zones.apply(apex).forEditor(editor, replica.time());
      results.add(
          switch (first == Requests.FROM ? in.u8() : first) {
            case Requests.DYNAMIC -> dynamic(DynamicUpdate.read(in), its);
            case Requests.SIGNED -> signed(in, lease, its);
            default -> transactions(in, lease, its);
          });
    }
    opened.values().forEach(zone -> ledger.commit(zone.draft));
    receipts.expire();
    signingOrder.expire();
    return results;
  }

  private Applied transactions(ByteReader in, Lease lease, Function<Name, OpenZone> zones) {
    Map<Name, Integer> serials = new LinkedHashMap<>();
    boolean few = in.remaining() <= FEW_BYTES;
    List<Transaction> all = new ArrayList<>();
    int count = 0;
    Refusal stop = null;
    try {
      while (in.remaining() > 0) {
        all.add(Transaction.read(in));
      }
      List<Name> apexes = all.stream().map(Transaction::zone).distinct().toList();
      lastChanges.requireInTime(lease, apexes, names(all));
      for (Transaction transaction : all) {
        OpenZone zone = zones.apply(transaction.zone());
        Change change = transaction.over(zone.draft);
        zone.take(transaction, change, change::apply);
        serials.put(transaction.zone(), Serials.of(zone.draft.soa()));
        count++;
      }
    } catch (Refusal refusal) {
      stop = refusal;
    }
    List<Name> changed = names(all.subList(0, count));
    if (few) {
      lastChanges.updated(lease, serials.keySet(), changed, false);
    } else if (count > 0) {
      lastChanges.updatedInBulk(lease, serials.keySet(), changed, 0);
    }
    return new Applied(count, serials, stop);
  }

  private static List<Name> names(List<Transaction> transactions) {
    List<Name> names = new ArrayList<>();
    transactions.forEach(transaction -> names.addAll(transaction.names()));
    return names;
  }

  private Object signed(ByteReader in, Lease lease, Function<Name, OpenZone> zones) {
    Receipts.Stub stub = Receipts.Stub.read(in);
    SigningOrder.Signing signing = SigningOrder.Signing.read(in);
    DynamicUpdate update = DynamicUpdate.read(in);
    List<Name> zone = List.of(update.zone());
    List<Name> names =
        update.updates().stream().map(item -> item.record().owner()).distinct().toList();
    Supplier<Object> unlessOvertaken =
        () -> {
          try {
            lastChanges.requireInTime(lease, zone, names);
          } catch (Refusal overtaken) {
            return overtaken;
          }
          Object result = dynamic(update, zones);
          if (!(result instanceof Refusal)) {
            lastChanges.updated(lease, zone, names, true);
          }
          return result;
        };
    boolean late = lastChanges.hasEnded(lease);
    return receipts.once(
        stub,
        () -> signingOrder.inTurn(signing, late, names, stub.keepMs(), unlessOvertaken),
        rcode -> bearsOut(update, rcode, zones));
  }

  private boolean bearsOut(DynamicUpdate update, int rcode, Function<Name, OpenZone> zones) {
    try {
      return update.bearsOut(rcode, zones.apply(update.zone()).draft);
    } catch (Refusal _) {
      return false;
    }
  }

  /** The rcode, or a refusal whose reason the client is to be told. */
  private Object dynamic(DynamicUpdate update, Function<Name, OpenZone> zones) {
    try {
      return update.applyTo(zones.apply(update.zone()));
    } catch (Refusal refusal) {
      return refusal;
    }
  }

  private Draft draft(Name apex) {
    checkUpdatable(apex);
    return ledger.draft(apex);
  }

  /** Refuses an update of an island's zone that is now under another's suffix. */
  private void checkNotMoved(Zones zones, Name apex, String island) {
    Zone zone = zones.get(apex);
    Claim claim = zones.claim(apex);
    if (zone != null
        && zone.info().origin().equals(island)
        && claim != null
        && !claim.island().equals(island)
        && !LocalApexes.has(replica.store(), apex)) {
      throw new Refusal(
          Refusal.Reason.FORBIDDEN,
          "the zone "
              + apex
              + (claim.island().equals(Claim.NOBODY)
                  ? " is no longer under any island's suffix"
                  : " has moved to the island " + claim.island() + "; update it there"));
    }
  }

  private OpenZone open(Draft draft, SerialLimits limits) {
    Name apex = draft.soa().owner();
    return new OpenZone(
        draft,
        limits.of(apex, Serials.of(draft.soa())),
        lastUpdates,
        hasSecondary.test(apex),
        () -> requireNonNull(replica.zones().snapshot().get(apex)).at(apex));
  }

  private void checkUpdatable(Name apex) {
    Zones zones = replica.zones().snapshot();
    Zone zone = zones.get(apex);
    if (zone == null) {
      Zone enclosing = zones.enclosing(apex);
      String hint = enclosing == null ? "" : "; that name is in the zone " + enclosing.apex();
      throw new Refusal(Refusal.Reason.NOT_FOUND, "there is no zone " + apex + " here" + hint);
    }
    String origin = zone.info().origin();
    if (!origin.equals(replica.island())) {
      throw new Refusal(
          Refusal.Reason.FORBIDDEN,
          "the zone " + apex + " belongs to the island " + origin + "; update it there");
    }
    checkNotMoved(zones, apex, origin);
    if (zone.info().barred()) {
      throw OwnSuffixes.refusal(apex);
    }
    if (zone.info().unsound()) {
      throw new Refusal(
          Refusal.Reason.CONFLICT,
          "the records of " + apex + " do not fit their digest; see `interisland status`");
    }
    if (followsPrimary.test(apex)) {
      throw new Refusal(
          Refusal.Reason.FORBIDDEN,
          "the zone " + apex + " is copied from another server; update it there");
    }
  }
}
