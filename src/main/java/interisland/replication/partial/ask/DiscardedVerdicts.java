package interisland.replication.partial.ask;

import interisland.base.codec.ByteReader;
import interisland.base.codec.ByteWriter;
import interisland.base.store.Store;
import interisland.dns.Name;
import interisland.replication.partial.wire.PartialTable;
import java.util.ArrayList;
import java.util.List;

/**
 * The names whose late verdicts were discarded, and that have been asked for again. The source may
 * have counted those verdicts, so their zone's digest says nothing until they have come. It runs
 * only while a command is applied.
 */
record DiscardedVerdicts(Store store) {
  /** Names come in the order in which they are asked for, so the last ones stand for the rest. */
  private static final int MAX_NAMES = 16;

  void add(Origin origin, Name apex, Name name) {
    List<Name> names = read(origin, apex);
    names.add(name);
    ByteWriter out = new ByteWriter();
    names.stream()
        .skip(Math.max(0, names.size() - MAX_NAMES))
        .forEach(each -> out.sized(each.wire()));
    store.put(key(origin, apex), out.toBytes());
  }

  /** Whether any has yet to come. Once all have, they are forgotten. */
  boolean areAwaited(Origin origin, Name apex) {
    List<Name> names = read(origin, apex);
    boolean awaited = names.stream().anyMatch(origin::isOutstanding);
    if (!awaited && !names.isEmpty()) {
      forget(origin, apex);
    }
    return awaited;
  }

  void forget(Origin origin, Name apex) {
    store.delete(key(origin, apex));
  }

  private List<Name> read(Origin origin, Name apex) {
    List<Name> names = new ArrayList<>();
    byte[] row = store.probe(key(origin, apex));
    for (ByteReader in = new ByteReader(row == null ? new byte[0] : row); in.remaining() > 0; ) {
      names.add(Name.fromWire(in.sized()));
    }
    return names;
  }

  private static byte[] key(Origin origin, Name apex) {
    return PartialTable.DISCARDED.key(origin.island).raw(apex.wire()).toBytes();
  }
}
