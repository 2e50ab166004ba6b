package interisland.origin.update;

import static java.util.Objects.requireNonNull;

import interisland.base.codec.ByteReader;
import interisland.base.health.Refusal;
import interisland.base.store.Keyspace;
import interisland.cluster.state.StateContext;
import interisland.cluster.state.StateModule;
import interisland.dns.Name;
import interisland.dns.Serials;
import interisland.origin.serial.SerialGuard;
import interisland.origin.serial.SignerWaits;
import interisland.origin.suffixes.OwnSuffixes;
import interisland.origin.update.UpdateCommand.Requests;
import interisland.zone.Claim;
import interisland.zone.Zone;
import interisland.zone.Zones;
import interisland.zone.journal.Draft;
import interisland.zone.journal.Ledger;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/** Applies clients' updates through the ledger. The state loop owns it. */
public final class UpdateSubject implements StateModule<UpdateCommand> {
  private final StateContext replica;
  private final Ledger ledger;
  private final Predicate<Name> followsPrimary;
  private final Staging staging;
  private final Receipts receipts;

  /** The predicate says which zones are copies from another server. It reads replicated state. */
  public UpdateSubject(StateContext replica, Ledger ledger, Predicate<Name> followsPrimary) {
    this.replica = replica;
    this.ledger = ledger;
    this.followsPrimary = followsPrimary;
    staging = new Staging(replica, ledger, this::checkUpdatable, this::checkShowable);
    receipts = new Receipts(replica);
  }

  StateContext replica() {
    return replica;
  }

  Staging staging() {
    return staging;
  }

  @Override
  public void reload() {
    staging.reload();
    receipts.reload();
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
    Map<Name, Draft> drafts = new LinkedHashMap<>();
    List<Object> results = new ArrayList<>();
    for (byte[] request : requests) {
      ByteReader in = new ByteReader(request);
      results.add(
          switch (in.u8()) {
            case Requests.DYNAMIC -> dynamic(DynamicUpdate.read(in), drafts);
            case Requests.SIGNED -> signed(Receipts.Stub.read(in), DynamicUpdate.read(in), drafts);
            default -> transactions(in, drafts);
          });
    }
    drafts.values().forEach(ledger::commit);
    receipts.expire();
    return results;
  }

  private Applied transactions(ByteReader in, Map<Name, Draft> drafts) {
    Map<Name, Integer> serials = new LinkedHashMap<>();
    int count = 0;
    try {
      for (; in.remaining() > 0; count++) {
        Transaction transaction = Transaction.read(in);
        Draft draft = drafts.computeIfAbsent(transaction.zone(), this::draft);
        Change change = transaction.over(draft);
        checkShowable(change);
        change.apply();
        serials.put(transaction.zone(), Serials.of(draft.soa()));
      }
      return new Applied(count, serials, null);
    } catch (Refusal refusal) {
      return new Applied(count, serials, refusal);
    }
  }

  private Object signed(Receipts.Stub stub, DynamicUpdate update, Map<Name, Draft> drafts) {
    return receipts.once(
        stub, () -> dynamic(update, drafts), rcode -> bearsOut(update, rcode, drafts));
  }

  private boolean bearsOut(DynamicUpdate update, int rcode, Map<Name, Draft> drafts) {
    try {
      return update.bearsOut(rcode, drafts.computeIfAbsent(update.zone(), this::draft));
    } catch (Refusal _) {
      return false;
    }
  }

  /** The rcode, or a refusal whose reason the client is to be told. */
  private Object dynamic(DynamicUpdate update, Map<Name, Draft> drafts) {
    try {
      return update.applyTo(
          drafts.computeIfAbsent(update.zone(), this::draft), this::checkShowable);
    } catch (Refusal refusal) {
      return refusal;
    }
  }

  private Draft draft(Name apex) {
    checkUpdatable(apex);
    return ledger.draft(apex);
  }

  /** Refuses an update of an island's zone that is now under another's suffix. */
  static void checkNotMoved(Zones zones, Name apex, String island) {
    Zone zone = zones.get(apex);
    Claim claim = zones.claim(apex);
    if (zone != null
        && zone.info().origin().equals(island)
        && claim != null
        && !claim.island().equals(island)) {
      throw new Refusal(
          Refusal.Reason.FORBIDDEN,
          "the zone "
              + apex
              + (claim.island().equals(Claim.NOBODY)
                  ? " is no longer under any island's suffix"
                  : " has moved to the island " + claim.island() + "; update it there"));
    }
  }

  /** An acknowledgement states a serial, so a zone that is held back takes only what frees it. */
  private void checkShowable(Change change) {
    Zone zone = requireNonNull(replica.zones().snapshot().get(change.soa().owner()));
    if (SerialGuard.isHeldBack(replica.island(), zone) && !change.signsNewVersion()) {
      throw SignerWaits.refusal(zone.apex());
    }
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
    if (SerialGuard.isHeldBack(origin, zone) && !SignerWaits.has(replica.store(), apex)) {
      throw new Refusal(
          Refusal.Reason.CONFLICT,
          "the zone "
              + apex
              + " is held back, as this island was formed again; see `interisland status`");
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
