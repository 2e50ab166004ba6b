package interisland.replication.partial.ask;

import interisland.base.codec.ByteReader;
import interisland.base.codec.ByteWriter;
import interisland.base.store.Store;
import interisland.base.store.StoredQueue;
import interisland.replication.partial.wire.LateReply;
import interisland.replication.partial.wire.PartialTable;
import interisland.replication.partial.wire.Reply;
import interisland.replication.partial.wire.RequestCounts;

/**
 * The numbers and hashes of an origin's replies that a late reply may still follow. A number alone
 * would also match a reply from another branch of the origin's history. The state loop owns it.
 */
final class ReplyTrail {
  private record Step(long number, long hash) {
    static Step read(byte[] row) {
      ByteReader in = new ByteReader(row);
      return new Step(in.varint(), in.varint());
    }

    byte[] toBytes() {
      return new ByteWriter().varint(number).varint(hash).toBytes();
    }
  }

  private final Store store;
  private final byte[] startKey;
  private final StoredQueue steps;
  private final RequestCounts applied;

  ReplyTrail(Store store, String island, RequestCounts applied) {
    steps = new StoredQueue(store, PartialTable.REPLY_TRAIL.key(island).toBytes());
    this.store = store;
    startKey = PartialTable.TRAIL_START.key(island).toBytes();
    this.applied = applied;
  }

  /** Notes the reply whose hash has just become {@link RequestCounts#previous}. */
  void add(Reply reply) {
    if (reply.extras().pulse()) {
      return;
    }
    if (reply.late() <= applied.late) {
      dropBefore(reply.number());
      setStart(0);
    } else if (store.get(startKey) == null) {
      setStart(reply.number());
    }
    steps.add(new Step(reply.number(), applied.previous).toBytes());
  }

  /** Whether the next late reply follows one of these. It forgets those before that one. */
  boolean leadsTo(LateReply reply) {
    if (reply.after() < start()) {
      return true;
    }
    dropBefore(reply.after());
    Step step =
        steps.isEmpty() ? new Step(applied.replies, applied.previous) : Step.read(steps.first());
    return step.number == reply.after() && (reply.previous() == 0 || reply.previous() == step.hash);
  }

  void clear() {
    steps.clear();
    setStart(0);
  }

  /** The replies before this one were taken by release 0.5, which kept no trail. */
  private long start() {
    byte[] row = store.get(startKey);
    return row == null ? Long.MAX_VALUE : new ByteReader(row).varint();
  }

  private void setStart(long number) {
    store.put(startKey, new ByteWriter().varint(number).toBytes());
  }

  private void dropBefore(long number) {
    while (!steps.isEmpty() && Step.read(steps.first()).number < number) {
      steps.dropFirst();
    }
  }
}
