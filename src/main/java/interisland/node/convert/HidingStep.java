package interisland.node.convert;

import interisland.base.codec.Cbor;
import interisland.base.store.Keyspace;
import interisland.base.store.Page;
import interisland.dns.Name;
import interisland.node.gateway.Island;
import interisland.zone.Zone;
import java.util.List;
import java.util.function.Consumer;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/**
 * Drops the sealed notes in which islands kept each other's hidden patterns. A restored island that
 * still waited for one goes on serving, with all its suffixes closed. The zones that had moved away
 * before a restore become outdated.
 */
final class HidingStep implements Step {
  private static final byte[] SETTINGS = Keyspace.FEED.key(0).toBytes();
  private static final int FEEDS = 1;
  private static final int SUBSCRIBERS = 5;
  private static final int LAPSED = 5;
  private static final List<String> NOTES =
      List.of(
          "note",
          "earlierNotes",
          "notesReturned",
          "owesNote",
          "inDoubt",
          "witnesses",
          "witnessesAsked",
          "forgottenAsked");

  @Override
  public void rewrite(Format4 old, Conversion next) {
    edit(old, next, FEEDS, feed -> feed.remove(NOTES));
    edit(old, next, SUBSCRIBERS, subscriber -> subscriber.remove(List.of("seeded", "noteSent")));

    byte[] own = Keyspace.FEED.key(FEEDS).text(old.island()).toBytes();
    boolean waits = old.row(own).orElseThrow().path("inDoubt").asBoolean(false);
    if (waits || old.row(SETTINGS).orElseThrow().path("restoredAt").asLong(0) != 0) {
      ObjectNode suffixes = JsonNodeFactory.instance.objectNode();
      suffixes.put("version", 1).put("restored", true).put("paused", false).put("silent", waits);
      suffixes
          .putObject("closed")
          .putPOJO("on", waits ? List.of(Name.ROOT) : List.of())
          .putArray("off");
      suffixes.putObject("awaiting").putPOJO("on", List.of()).putArray("off");
      next.store().put(Keyspace.SUFFIXES.key(0).toBytes(), Cbor.encode(suffixes));
    }
    for (Name apex : lapsed(old)) {
      next.store().delete(Keyspace.SHOWN.key(LAPSED).raw(apex.wire()).toBytes());
      Zone zone = next.zones().snapshot().get(apex);
      if (zone != null) {
        next.zones().setInfo(apex, zone.info().withWithheld(false));
      }
    }
  }

  @Override
  public void amend(Format4 old, Island island) {
    lapsed(old).forEach(island.suffixes()::outdated);
  }

  /** Other steps edit the same rows, so each is read from the new store. */
  private static void edit(Format4 old, Conversion next, int table, Consumer<ObjectNode> change) {
    for (Page.Row row : old.table(Keyspace.FEED, table)) {
      byte[] value = next.store().get(row.key());
      if (value != null) {
        ObjectNode tree = Format4.tree(value);
        change.accept(tree);
        next.store().put(row.key(), Cbor.encode(tree));
      }
    }
  }

  private static List<Name> lapsed(Format4 old) {
    return old.table(Keyspace.SHOWN, LAPSED).stream()
        .map(row -> Name.fromWire(row.key(), Keyspace.TABLE_BYTES))
        .toList();
  }
}
