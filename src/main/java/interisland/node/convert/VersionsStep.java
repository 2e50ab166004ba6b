package interisland.node.convert;

import interisland.base.codec.ByteReader;
import interisland.base.codec.ByteWriter;
import interisland.base.store.Keyspace;
import interisland.base.store.Page;
import interisland.dns.Name;
import interisland.node.gateway.Island;
import interisland.replication.feed.subscribe.UnstampedVersions;
import interisland.replication.feed.wire.Control;
import interisland.zone.Zone;
import interisland.zone.journal.PastHeads;
import tools.jackson.databind.JsonNode;

/**
 * Notes each version of an own zone that format 4 still knew: all in its history, or the last of
 * one that was removed. Another island may hold any of them, and none has a stamp.
 */
final class VersionsStep implements Step {
  private static final int ENDINGS = 2;

  @Override
  public void amend(Format4 old, Island island) {
    UnstampedVersions versions = new UnstampedVersions(island.state().store());
    for (Page.Row row : old.table(Keyspace.OWN_ZONES, ENDINGS)) {
      ByteReader key = new ByteReader(row.key());
      key.skip(Keyspace.TABLE_BYTES);
      JsonNode ending = Format4.tree(row.value());
      JsonNode digest = ending.path("digest");
      // A resolver's zone has an empty digest.
      if (digest.isBinary() && digest.binaryValue().length > 0) {
        versions.put(
            Name.fromWire(key.sized()),
            ending.path("sequence").asLong(),
            new ByteWriter().u64(Control.Version.checkOf(digest.binaryValue())).toBytes());
      }
    }
    for (Zone zone : old.zones().all()) {
      if (zone.whole() && zone.info().origin().equals(old.island())) {
        Name apex = zone.apex();
        ByteWriter checks = new ByteWriter();
        PastHeads.forEach(
            island.ledger(), apex, head -> checks.u64(Control.Version.checkOf(head.digest())));
        versions.put(apex, island.ledger().oldestSequence(apex), checks.toBytes());
      }
    }
  }
}
