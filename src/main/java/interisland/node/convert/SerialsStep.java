package interisland.node.convert;

import interisland.base.codec.ByteReader;
import interisland.base.codec.Cbor;
import interisland.base.store.Keyspace;
import interisland.base.store.Page;
import interisland.dns.Name;
import interisland.dns.Rr;
import interisland.dns.Serials;
import interisland.node.gateway.Island;
import interisland.origin.serial.FirstCeilings;
import interisland.origin.serial.Hold;
import interisland.origin.serial.Leaps;
import interisland.origin.serial.SerialGuard;
import interisland.zone.Zone;
import java.util.List;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * Gathers what format 4 knew of each apex's serials into one record, and starts its ceiling. Which
 * versions were in files is dropped, so each zone's present version counts as an update.
 */
final class SerialsStep implements Step {
  private static final int ENDINGS = 2;
  private static final int LEAPS = 3;
  private static final int FILED = 4;

  private static final int SIGNER_WAITS = 1;
  private static final int KNOWN_REUSE = 2;
  private static final int RESTORED = 3;
  private static final int POSSIBLE_REUSE = 4;
  private static final int LAPSED = 5;
  private static final int LEAPT_WHILE_FOLLOWED = 6;

  @Override
  public void rewrite(Format4 old, Conversion next) {
    for (int table : List.of(ENDINGS, LEAPS, FILED)) {
      next.store().deletePrefix(Keyspace.OWN_ZONES.key(table).toBytes());
    }
    for (int table :
        List.of(SIGNER_WAITS, KNOWN_REUSE, RESTORED, POSSIBLE_REUSE, LEAPT_WHILE_FOLLOWED)) {
      next.store().deletePrefix(Keyspace.SHOWN.key(table).toBytes());
    }
  }

  @Override
  public void amend(Format4 old, Island island) {
    long leaps = number(old.store().get(Keyspace.OWN_ZONES.key(LEAPS).toBytes()));
    FirstCeilings first = new FirstCeilings(island.state(), leaps);
    Page.walk(
        old.store(), Keyspace.OWN_ZONES.key(ENDINGS).toBytes(), row -> ended(first, leaps, row));
    for (Zone zone : old.zones().all()) {
      Rr soa = zone.soa();
      if (soa != null && zone.whole() && zone.info().origin().equals(old.island())) {
        own(old, first, leaps, zone, Serials.of(soa));
      }
    }
    each(old, POSSIBLE_REUSE, (apex, _) -> first.sendWhole(apex));
    each(
        old,
        KNOWN_REUSE,
        (apex, row) -> first.reused(apex, row.path("from").asInt(), row.path("to").asInt()));
    each(
        old,
        RESTORED,
        (apex, row) ->
            first.restored(
                apex,
                row.path("epoch").asLong(),
                serial(row.path("backup").path("serial")),
                epoch(row.path("backup").path("epoch")),
                serial(row.path("first"))));
    // An earlier version may have missed a restore, or a primary that went back.
    island.upstream().compareWhole();
  }

  private static void ended(FirstCeilings first, long leaps, Page.Row row) {
    ByteReader key = new ByteReader(row.key());
    key.skip(Keyspace.TABLE_BYTES);
    Name apex = Name.fromWire(key.sized());
    JsonNode ending = Format4.tree(row.value());
    int serial = ending.path("serial").asInt();
    long owed = leaps - ending.path("leapt").asLong(0);
    first.reached(apex, serial, owed > 0 ? owed + 1 : 0);
    first.ended(
        apex,
        serial,
        ending.path("sequence").asLong(),
        ending.path("digest").isBinary() ? ending.path("digest").binaryValue() : null,
        epoch(ending.path("epoch")));
  }

  private static void own(Format4 old, FirstCeilings first, long leaps, Zone zone, int serial) {
    Name apex = zone.apex();
    if (!SerialGuard.isNumberedBy(old.island(), zone)) {
      first.reached(apex, serial, leaps - number(shown(old, LEAPT_WHILE_FOLLOWED, apex)));
    } else if (zone.info().behind() && shown(old, SIGNER_WAITS, apex) != null) {
      first.reached(apex, serial, Leaps.REBUILT);
      first.hold(apex, Hold.AWAITS_SIGNER);
    } else if (zone.info().behind() && shown(old, LAPSED, apex) == null) {
      first.hold(apex, Hold.FORMED_AGAIN);
    }
    // No ceiling bounded the life that a restore lost.
    if (leaps > 0) {
      first.sendWhole(apex);
    }
  }

  private static void each(Format4 old, int table, BiConsumer<Name, JsonNode> visitor) {
    Page.walk(
        old.store(),
        Keyspace.SHOWN.key(table).toBytes(),
        row ->
            visitor.accept(
                Name.fromWire(row.key(), Keyspace.TABLE_BYTES), Format4.tree(row.value())));
  }

  private static byte @Nullable [] shown(Format4 old, int table, Name apex) {
    return old.store().get(Keyspace.SHOWN.key(table).raw(apex.wire()).toBytes());
  }

  private static long number(byte @Nullable [] row) {
    return row == null ? 0 : Cbor.decode(row, Long.class);
  }

  private static @Nullable Integer serial(JsonNode field) {
    return field.isNumber() ? field.asInt() : null;
  }

  private static @Nullable Long epoch(JsonNode field) {
    return field.isNumber() ? field.asLong() : null;
  }
}
