package interisland.dtn.directory;

import interisland.base.codec.ByteReader;
import interisland.base.codec.ByteWriter;
import interisland.base.store.Keyspace;
import java.time.Duration;

/**
 * A party speaks with a new key only once we have confirmed it. So a packet under a key that is not
 * listed here may mean that our store has gone back in time, and we begin a new life to be sent the
 * statements again. That is costly and the packet proves nothing, so it is done ever more rarely
 * until it brings a key.
 */
record MissingKeys(FederationState federationState, Gossip gossip) {
  /** Of the last new life: its party, the version of that party's keys, its time, and the wait. */
  private static final byte[] LAST = Keyspace.DIRECTORY.key(25).toBytes();

  private static final long FIRST_WAIT_MS = Duration.ofDays(1).toMillis();
  private static final long LONGEST_WAIT_MS = Duration.ofDays(32).toMillis();

  void met(String party, long now) {
    long wait = FIRST_WAIT_MS;
    byte[] saved = federationState.store.get(LAST);
    if (saved != null) {
      var last = new ByteReader(saved);
      boolean fruitless = federationState.keysVersion(last.text()) == last.varint();
      if (fruitless) {
        long waited = Math.abs(now - last.varint());
        long due = last.varint();
        if (waited < due) {
          return;
        }
        wait = Math.min(2 * due, LONGEST_WAIT_MS);
      }
    }
    long version = federationState.keysVersion(party);
    federationState.store.put(
        LAST, new ByteWriter().text(party).varint(version).varint(now).varint(wait).toBytes());
    gossip.renew(now);
  }
}
