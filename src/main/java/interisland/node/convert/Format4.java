package interisland.node.convert;

import interisland.base.codec.Cbor;
import interisland.base.health.Refusal;
import interisland.base.store.Keyspace;
import interisland.base.store.Page;
import interisland.base.store.Store;
import interisland.zone.Zones;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * An island's state as version 0.4 left it. No step changes it, so each reads the same.
 *
 * @param position the last log entry that it holds
 * @param time the mission time that the island last agreed on
 */
record Format4(String island, long epoch, long position, long time, Store store, Zones zones) {
  private static final int FORMAT = 4;
  private static final byte[] MARKS = Keyspace.GATEWAY.key(0).toBytes();
  private static final byte[] AGREED_TIME = Keyspace.CLOCK.key(0).toBytes();

  /** Refuses a state of another format or island. */
  static Format4 read(String island, long position, Store store, Zones zones) {
    JsonNode marks = row(store, MARKS).orElseThrow();
    if (marks.path("format").asInt() != FORMAT) {
      throw Refusal.invalid(
          "the data is in format %s, and only format %d is converted"
              .formatted(marks.path("format"), FORMAT));
    }
    if (!marks.path("island").asString().equals(island)) {
      throw new Refusal(
          Refusal.Reason.CONFLICT,
          "the data belongs to island " + marks.path("island").asString() + ", not to " + island);
    }
    long epoch = marks.path("epoch").asLong();
    long time =
        row(store, AGREED_TIME)
            .map(agreed -> agreed.path("elapsed").asLong() + agreed.path("offset").asLong())
            .orElse(epoch);
    return new Format4(island, epoch, position, time, store, zones);
  }

  /** A row of CBOR as a tree, which {@link Cbor#encode} writes again once it is edited. */
  static ObjectNode tree(byte[] value) {
    return Cbor.decode(value, ObjectNode.class);
  }

  Optional<ObjectNode> row(byte[] key) {
    return row(store, key);
  }

  /** All the rows of a small table. {@link Page#walk} suits a large one. */
  List<Page.Row> table(Keyspace keyspace, int table) {
    List<Page.Row> rows = new ArrayList<>();
    Page.walk(store, keyspace.key(table).toBytes(), rows::add);
    return rows;
  }

  private static Optional<ObjectNode> row(Store store, byte[] key) {
    return Optional.ofNullable(store.get(key)).map(Format4::tree);
  }
}
