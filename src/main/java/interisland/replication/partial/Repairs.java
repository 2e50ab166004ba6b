package interisland.replication.partial;

import interisland.base.store.Page;
import interisland.base.store.Store;
import interisland.cluster.state.Replica;
import interisland.dns.Name;
import java.util.List;

/** The zones that an origin has been asked to send afresh. They take no other seal meanwhile. */
final class Repairs {
  private static final byte[] QUIETLY = new byte[0];
  private static final byte[] WRONG = new byte[1];
  private static final int NAMED_IN_ALARM = 5;

  private final Store store;

  Repairs(Replica replica) {
    store = replica.store();
  }

  /** {@code wrong} is false where the zone is known to lack names, which is no fault. */
  void begin(Origin origin, Name apex, boolean wrong) {
    store.put(key(origin, apex), wrong ? WRONG : QUIETLY);
    origin.unsent.add(NameRequest.of(NameRequest.Kind.RESEND, apex, new Turn(0, 0)));
  }

  boolean has(Origin origin, Name apex) {
    return store.get(key(origin, apex)) != null;
  }

  void end(Origin origin, Name apex) {
    if (has(origin, apex)) {
      store.delete(key(origin, apex));
    }
  }

  /** Some of the zones that were found to differ from their origin. */
  List<Name> wrong(Origin origin) {
    byte[] prefix = PartialTable.REPAIRS.key(origin.island).toBytes();
    return Page.read(store, prefix, Store.after(prefix), NAMED_IN_ALARM).rows().stream()
        .filter(row -> row.value().length > 0)
        .map(row -> Name.fromWire(row.key(), prefix.length))
        .toList();
  }

  private static byte[] key(Origin origin, Name apex) {
    return PartialTable.REPAIRS.key(origin.island).raw(apex.wire()).toBytes();
  }
}
