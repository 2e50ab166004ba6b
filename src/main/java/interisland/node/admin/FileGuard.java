package interisland.node.admin;

import static java.util.Objects.requireNonNull;

import interisland.base.health.Refusal;
import interisland.base.store.Store;
import interisland.dns.Delta;
import interisland.dns.Name;
import interisland.dns.Serials;
import interisland.origin.serial.SerialGuard;
import interisland.origin.serial.SignerWaits;
import interisland.origin.zones.FiledVersions;
import interisland.origin.zones.OwnZoneCommand;
import interisland.origin.zones.UndoneUpdates;
import interisland.serve.http.Call;
import interisland.zone.Claim;
import interisland.zone.Zone;
import interisland.zone.journal.Ledger;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps a load or a removal from discarding updates that no file has. Every method may block. */
record FileGuard(Orders orders, Ledger ledger, FiledVersions filed) {
  private static final Logger LOG = LoggerFactory.getLogger(ZoneRoutes.class);

  /**
   * Refuses a load that would undo an update. One that a later load kept counts too, since this
   * file may be older than that one.
   */
  void checkLoad(Zone held, Zone file, Delta load) {
    // Each round through the log gives updates more time to overtake the load. This node has all
    // that led to the view, and may lack only the note of a load, which can only allow more.
    try {
      checkLoad(held, file, load, this::readHere);
    } catch (Refusal _) {
      checkLoad(held, file, load, orders::read);
    }
  }

  private <T> T readHere(Supplier<T> reading) {
    return Call.await(CompletableFuture.supplyAsync(reading, orders.replica().loop()));
  }

  private void checkLoad(Zone held, Zone file, Delta load, ZoneHistory.Reader state) {
    UndoneUpdates undone = new UndoneUpdates(held, load);
    if (!undone.mayUndoAny() || !isOwn(held)) {
      return;
    }
    ZoneHistory history = new ZoneHistory(state, ledger, held.apex());
    OptionalLong loaded = state.read(() -> filed.loaded(held));
    FiledVersions.Loads loads = state.read(() -> filed.loads(held));
    long from = Math.max(loads.after(), history.oldest());
    boolean kept =
        history.walk(
            from,
            held.head().sequence(),
            step -> {
              if (!loads.steps().contains(step.sequence())) {
                undone.compare(step);
                for (int index = 0; index < step.pieces(); index++) {
                  undone.compare(history.piece(step, index));
                }
              }
            });
    undone.requireNone(kept && from <= loaded.orElse(-1), Serials.of(requireNonNull(file.soa())));
  }

  void noteLoad(Zone before, boolean changed, boolean forced) {
    long sequence = before.head().sequence();
    note(
        before,
        changed ? sequence + 1 : sequence,
        changed ? OwnZoneCommand.Filing.LOADED : OwnZoneCommand.Filing.MATCHED,
        forced);
  }

  void noteExport(Zone zone) {
    note(zone, zone.head().sequence(), OwnZoneCommand.Filing.EXPORTED, false);
  }

  /** Refuses to remove a zone that has moved, unless a file has its last update. */
  void checkRemoval(Name apex) {
    String objection = orders.read(() -> objectionToRemoval(apex)).orElse(null);
    if (objection != null) {
      throw new Refusal(Refusal.Reason.CONFLICT, objection + ". Or discard this copy with --force");
    }
  }

  private Optional<String> objectionToRemoval(Name apex) {
    Zone zone = orders.replica().zones().snapshot().get(apex);
    if (zone == null || !notes(zone) || filed.isInAFile(zone)) {
      return Optional.empty();
    }
    String heir = heir(zone).orElse(null);
    if (heir != null) {
      return Optional.of(
          ("%s has moved to %s, and it has changed or this island was restored since it was last exported here."
                  + " First `zone export` it, and `zone add` that file if %2$s lacks the zone."
                  + " If %2$s has it, a load could undo its changes: compare with `zone load --dry-run`,"
                  + " and put what is missing into an export made there")
              .formatted(apex, heir));
    }
    return zone.info().barred()
        ? Optional.of(
            apex
                + " is held back since this island was restored, and no other island may have all of it. First `zone export` it")
        : Optional.empty();
  }

  private Optional<String> heir(Zone zone) {
    return Optional.ofNullable(orders.replica().zones().snapshot().claim(zone.apex()))
        .map(Claim::island)
        .filter(island -> !island.equals(zone.info().origin()));
  }

  /**
   * Whether a restore holds back this zone, and it may have moved, so its last version is wanted.
   */
  boolean isRestoredInAMove(Zone zone) {
    return orders.read(
        () -> {
          Store store = orders.replica().store();
          return (zone.info().barred() && zone.info().origin().equals(orders.replica().island()))
              || (SignerWaits.has(store, zone.apex()) && heir(zone).isPresent());
        });
  }

  /**
   * Notes that a file has the zone at this sequence. The load or the export stands if that fails,
   * and a later order may then need {@code --force}.
   */
  private void note(Zone zone, long sequence, OwnZoneCommand.Filing how, boolean forced) {
    if (notes(zone)) {
      try {
        var _ =
            orders.give(
                new OwnZoneCommand.Filed(zone.apex(), zone.head().epoch(), sequence, how, forced));
      } catch (Refusal refusal) {
        LOG.warn("could not note that a file has {}: {}", zone.apex(), refusal.getMessage());
      }
    }
  }

  /** Whether the island keeps track of this zone's files. */
  boolean notes(Zone zone) {
    return isOwn(zone);
  }

  private boolean isOwn(Zone zone) {
    return SerialGuard.isNumberedBy(orders.replica().island(), zone);
  }
}
