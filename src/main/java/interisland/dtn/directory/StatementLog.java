package interisland.dtn.directory;

import interisland.base.codec.ByteWriter;
import interisland.base.codec.Cbor;
import interisland.base.store.Keyspace;
import interisland.base.store.Store;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * The statements that a party has taken, in the order in which it took them. Passed on in that
 * order, each finds its issuer's keys as they then were. Only the latest plan is kept.
 */
final class StatementLog {
  /** Bounds what one party can make all others store. */
  static final int MAX_PER_SUBJECT = 1000;

  private static final byte[] PREFIX = Keyspace.DIRECTORY.key(1).toBytes();

  private record Row(long position, String subject, long version, Statement.Signed signed) {}

  private final Store store;
  private final Map<String, NavigableMap<Long, Long>> positions = new HashMap<>();
  private final NavigableMap<Long, Integer> sizes = new TreeMap<>();
  private long end;

  StatementLog(Store store) {
    this.store = store;
    store.scanPrefix(
        PREFIX,
        (_, value) -> {
          index(Cbor.decode(value, Row.class));
          return true;
        });
  }

  long end() {
    return end;
  }

  /** Whether it has that statement, or a plan that replaces it. */
  boolean covers(String subject, long version) {
    NavigableMap<Long, Long> versions = positions.get(subject);
    return versions != null
        && (subject.equals(Statement.PLAN)
            ? versions.lastKey() >= version
            : versions.containsKey(version));
  }

  /** Whether the statements after a position come to more than so many bytes. */
  boolean exceeds(long position, int bytes) {
    long sum = 0;
    for (int size : sizes.tailMap(position, false).values()) {
      sum += size;
      if (sum > bytes) {
        return true;
      }
    }
    return false;
  }

  boolean isFull(String subject) {
    return positions.getOrDefault(subject, Collections.emptyNavigableMap()).size()
        >= MAX_PER_SUBJECT;
  }

  void append(Statement statement, Statement.Signed signed) {
    Row row = new Row(end + 1, statement.logSubject(), statement.version(), signed);
    NavigableMap<Long, Long> replaced =
        row.subject().equals(Statement.PLAN) ? positions.remove(Statement.PLAN) : null;
    store.put(key(row.position()), Cbor.encode(row));
    if (replaced != null) {
      replaced.values().forEach(position -> store.delete(key(position)));
      replaced.values().forEach(sizes::remove);
    }
    index(row);
  }

  List<Statement.Signed> after(long position) {
    return between(position, end);
  }

  /** The statements after one position, up to and including another. */
  List<Statement.Signed> between(long position, long last) {
    if (last <= position) {
      return List.of();
    }
    List<Statement.Signed> found = new ArrayList<>();
    store.scan(
        key(position + 1),
        key(last + 1),
        (_, value) -> found.add(Cbor.decode(value, Row.class).signed()));
    return found;
  }

  private void index(Row row) {
    positions
        .computeIfAbsent(row.subject(), _ -> new TreeMap<>())
        .put(row.version(), row.position());
    sizes.put(row.position(), row.signed().statement().length + row.signed().signature().length);
    end = row.position();
  }

  private static byte[] key(long position) {
    return new ByteWriter().raw(PREFIX).u64(position).toBytes();
  }
}
