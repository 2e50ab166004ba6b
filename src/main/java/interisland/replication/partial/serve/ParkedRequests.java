package interisland.replication.partial.serve;

import interisland.base.codec.ByteReader;
import interisland.base.codec.ByteWriter;
import interisland.base.store.Store;
import interisland.base.store.StoredQueue;
import interisland.replication.partial.wire.NameRequest;
import interisland.replication.partial.wire.PartialTable;
import interisland.replication.partial.wire.TurnQueue;

/**
 * One island's requests for names under closed suffixes. Even a refusal would say something of the
 * name, and would end its tickets, so they get no reply. Each is looked at again after any suffix
 * has changed. The state loop owns it.
 */
final class ParkedRequests {
  private static final int RELEASED_AT_ONCE = 1000;

  private final StoredQueue queue;

  ParkedRequests(Store store, String island) {
    queue = new StoredQueue(store, PartialTable.AWAITING_OPENING.key(island).toBytes());
  }

  /** The version is that of the suffixes, and never falls. */
  void add(NameRequest request, long version) {
    queue.add(new ByteWriter().varint(version).raw(request.toBytes()).toBytes());
  }

  /** Whether any request was parked before the suffixes had this version. */
  boolean isDue(long version) {
    return !queue.isEmpty() && new ByteReader(queue.first()).varint() != version;
  }

  void releaseSome(long version, TurnQueue asked) {
    for (int i = 0; i < RELEASED_AT_ONCE && isDue(version); i++) {
      ByteReader in = new ByteReader(queue.take());
      var _ = in.varint();
      asked.add(NameRequest.read(in));
    }
  }

  void clear() {
    queue.clear();
  }
}
