package interisland.replication.partial.ask;

import interisland.base.store.Page;
import interisland.base.store.Store;
import interisland.cluster.state.StateContext;
import interisland.dns.Name;
import interisland.replication.partial.wire.NameRequest;
import interisland.replication.partial.wire.PartialTable;
import interisland.replication.partial.wire.Turn;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The zones that take no ordinary seal for now. Either the origin has been asked to send one
 * afresh, or it is in doubt, and takes no seal at all until the origin has answered a {@link
 * Comparison}. A row is empty for a quiet repair, and otherwise a byte of flags.
 */
final class Repairs {
  private static final byte[] QUIETLY = new byte[0];
  private static final byte[] WRONG = new byte[1];
  private static final int DOUBTED = 1;
  private static final int AFRESH = 2;
  private static final int SUSPECT = 4;
  private static final int WAS_WHOLE = 8;
  private static final int NAMED_IN_ALARM = 5;

  /**
   * Why a zone awaits a comparison.
   *
   * @param afresh replies were lost, so its names must all be sent again
   * @param suspect the origin has forgotten what it told us, so only a match clears it of a fork
   * @param wasWhole its names come from a whole replica, which replies may not have reached yet
   */
  record Doubt(boolean afresh, boolean suspect, boolean wasWhole) {
    static @Nullable Doubt of(byte @Nullable [] row) {
      int flags = row == null || row.length == 0 ? 0 : row[0];
      return flags == 0
          ? null
          : new Doubt((flags & AFRESH) != 0, (flags & SUSPECT) != 0, (flags & WAS_WHOLE) != 0);
    }
  }

  private final Store store;

  Repairs(StateContext replica) {
    store = replica.store();
  }

  /**
   * Asks for a zone afresh. {@code wrong} is false if the zone is only known to lack names, which
   * is no fault.
   */
  void begin(Origin origin, Name apex, boolean wrong) {
    store.put(key(origin, apex), wrong ? WRONG : QUIETLY);
    origin.unsent.add(NameRequest.of(NameRequest.Kind.RESEND, apex, Turn.URGENT));
  }

  boolean has(Origin origin, Name apex) {
    return store.get(key(origin, apex)) != null;
  }

  /** Ends a repair, but not a doubt. */
  void end(Origin origin, Name apex) {
    if (has(origin, apex) && doubt(origin, apex) == null) {
      store.delete(key(origin, apex));
    }
  }

  /** Ends a repair or a doubt, as the zone has gone. */
  void forget(Origin origin, Name apex) {
    store.delete(key(origin, apex));
    store.delete(overtakenKey(origin, apex));
    new DiscardedVerdicts(store).forget(origin, apex);
  }

  /** Whether the zone has its head from a feed, and no reply is known to have reached that. */
  boolean isOvertaken(Origin origin, Name apex) {
    return store.get(overtakenKey(origin, apex)) != null;
  }

  void overtaken(Origin origin, Name apex) {
    store.put(overtakenKey(origin, apex), new byte[0]);
  }

  void caughtUp(Origin origin, Name apex) {
    if (isOvertaken(origin, apex)) {
      store.delete(overtakenKey(origin, apex));
    }
  }

  @Nullable Doubt doubt(Origin origin, Name apex) {
    return Doubt.of(store.get(key(origin, apex)));
  }

  boolean isAnySuspect(Origin origin) {
    boolean[] found = {false};
    store.scanPrefix(
        prefix(origin),
        (_, row) -> {
          Doubt doubt = Doubt.of(row);
          found[0] = doubt != null && doubt.suspect;
          return !found[0];
        });
    return found[0];
  }

  void setDoubt(Origin origin, Name apex, Doubt doubt) {
    int flags =
        DOUBTED
            | (doubt.afresh ? AFRESH : 0)
            | (doubt.suspect ? SUSPECT : 0)
            | (doubt.wasWhole ? WAS_WHOLE : 0);
    store.put(key(origin, apex), new byte[] {(byte) flags});
  }

  /** {@code afresh} says that the origin is now sending every name again. */
  void endDoubt(Origin origin, Name apex, Doubt doubt, boolean afresh) {
    if (afresh) {
      store.put(key(origin, apex), doubt.wasWhole ? QUIETLY : WRONG);
    } else {
      store.delete(key(origin, apex));
    }
  }

  /** Some of the zones that were found to differ from their origin. */
  List<Name> wrong(Origin origin) {
    byte[] prefix = prefix(origin);
    return Page.read(store, prefix, Store.after(prefix), NAMED_IN_ALARM).rows().stream()
        .filter(row -> row.value().length > 0 && (row.value()[0] & (DOUBTED | AFRESH)) != DOUBTED)
        .filter(row -> (row.value()[0] & WAS_WHOLE) == 0)
        .map(row -> Name.fromWire(row.key(), prefix.length))
        .toList();
  }

  private static byte[] overtakenKey(Origin origin, Name apex) {
    return PartialTable.OVERTAKEN.key(origin.island).raw(apex.wire()).toBytes();
  }

  static byte[] prefix(Origin origin) {
    return PartialTable.REPAIRS.key(origin.island).toBytes();
  }

  static byte[] key(Origin origin, Name apex) {
    return PartialTable.REPAIRS.key(origin.island).raw(apex.wire()).toBytes();
  }
}
