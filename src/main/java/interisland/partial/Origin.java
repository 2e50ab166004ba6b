package interisland.partial;

import interisland.codec.ByteReader;
import interisland.codec.ByteWriter;
import interisland.dns.Name;
import interisland.store.Page;
import interisland.store.Store;
import interisland.store.StoredQueue;

/**
 * What this island has asked of one other. A name is outstanding from its first miss until its
 * reply takes effect, and is requested once in that time (P7). The state loop owns it.
 */
final class Origin {
  static final int NAMES_PER_LETTER = 1000;
  private static final byte[] SENT_COUNT = Table.SENT_COUNT.key().toBytes();

  final String island;
  final StoredQueue unsent;
  final StoredQueue parked;
  final StoredQueue early;
  private final Store store;

  Origin(Store store, String island) {
    this.store = store;
    this.island = island;
    unsent = new StoredQueue(store, Table.UNSENT.key(island).toBytes());
    parked = new StoredQueue(store, Table.PARKED.key(island).toBytes());
    early = new StoredQueue(store, Table.EARLY.key(island).toBytes());
  }

  /** How many names this island has requested of all origins. */
  static long requestsSent(Store store) {
    byte[] count = store.get(SENT_COUNT);
    return count == null ? 0 : new ByteReader(count).varint();
  }

  /** Makes a name outstanding. Returns when it was requested, or 0 if it has yet to be. */
  long ask(Name name) {
    byte[] sentAt = store.probe(key(name));
    if (sentAt != null) {
      return new ByteReader(sentAt).varint();
    }
    queue(name);
    NameCount.add(store, 1);
    return 0;
  }

  /** When an outstanding name was requested, or 0. */
  long sentAt(Name name) {
    byte[] sentAt = store.get(key(name));
    return sentAt == null ? 0 : new ByteReader(sentAt).varint();
  }

  void forget(Name apex, Name name) {
    unsent.add(new Request(Request.Kind.FORGET, name, apex).toBytes());
  }

  boolean isOutstanding(Name name) {
    return store.get(key(name)) != null;
  }

  void settle(Name name) {
    NameCount.delete(store, key(name));
  }

  /** Takes queued requests for one letter, and notes them as sent. */
  byte[] writeLetter(int maxBytes, long now) {
    ByteWriter letter = new ByteWriter().u8(Request.FORMAT);
    byte[] sentAt = new ByteWriter().varint(Math.max(1, now)).toBytes();
    long sent = requestsSent(store);
    int names = 0;
    do {
      byte[] entry = unsent.take();
      Request request = Request.read(new ByteReader(entry));
      if (request.kind() == Request.Kind.ASK) {
        byte[] before = store.get(key(request.name()));
        if (before == null || new ByteReader(before).varint() != 0) {
          continue;
        }
        store.put(key(request.name()), sentAt);
        sent++;
      }
      letter.raw(entry);
    } while (++names < NAMES_PER_LETTER && letter.size() < maxBytes && !unsent.isEmpty());
    store.put(SENT_COUNT, new ByteWriter().varint(sent).toBytes());
    return letter.toBytes();
  }

  StoredQueue staged(Name apex) {
    return new StoredQueue(store, Table.STAGED.key(island).raw(apex.wire()).toBytes());
  }

  /** Drops all that was under way, and queues every outstanding name again. */
  void startOver() {
    unsent.clear();
    parked.clear();
    early.clear();
    store.deletePrefix(Table.STAGED.key(island).toBytes());
    store.deletePrefix(Table.AHEAD.key(island).toBytes());
    byte[] prefix = Table.OUTSTANDING.key(island).toBytes();
    Page.walk(store, prefix, row -> queue(Name.fromWire(row.key(), prefix.length)));
  }

  private void queue(Name name) {
    store.put(key(name), new byte[1]);
    unsent.add(Request.of(Request.Kind.ASK, name).toBytes());
  }

  private byte[] key(Name name) {
    return Table.OUTSTANDING.key(island).raw(name.wire()).toBytes();
  }
}
