package interisland.node.convert;

import interisland.base.codec.Cbor;
import interisland.base.store.Keyspace;
import interisland.base.store.Page;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Drops every message and packet on its way, and starts each stream at its first fragment. The
 * other end does the same when it is converted, and nothing passes between the two until then. So
 * neither needs telling. Their epochs stay as they were, so neither takes the other for restored.
 */
final class StreamsStep implements Step {
  private static final int CORRESPONDENTS = 3;
  private static final byte[] RAN_BEFORE = Keyspace.POST.key(11).toBytes();

  @Override
  public void rewrite(Format4 old, Conversion next) {
    next.store().deletePrefix(new byte[] {(byte) Keyspace.POST.code()});
    byte[] ranBefore = old.store().get(RAN_BEFORE);
    if (ranBefore != null) {
      next.store().put(RAN_BEFORE, ranBefore);
    }
    for (Page.Row row : old.table(Keyspace.POST, CORRESPONDENTS)) {
      ObjectNode them = Format4.tree(row.value());
      them.remove("theirFormat");
      them.put("unansweredSince", 0).put("owesAck", true);
      JsonNode channels = them.path("channels");
      ArrayNode fresh = them.putArray("channels");
      channels.forEach(_ -> fresh.addObject());
      next.store().put(row.key(), Cbor.encode(them));
    }
  }
}
