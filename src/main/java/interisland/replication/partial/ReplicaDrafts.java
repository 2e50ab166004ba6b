package interisland.replication.partial;

import interisland.base.codec.ByteReader;
import interisland.base.codec.ByteWriter;
import interisland.cluster.state.Replica;
import interisland.dns.Name;
import java.util.HashMap;
import java.util.Map;

/** Each partial replica's stored digest, and its {@link ReplicaDraft}. The state loop owns it. */
final class ReplicaDrafts {
  private final Replica replica;
  private final Map<Name, ReplicaDraft> drafts = new HashMap<>();

  ReplicaDrafts(Replica replica) {
    this.replica = replica;
  }

  /** The zone's draft, with this section added to those that are staged. */
  ReplicaDraft with(Origin origin, ReplySection section) {
    Name apex = section.apex();
    ReplicaDraft known = drafts.get(apex);
    ReplicaDraft draft = known != null && known.isOpen() ? known : rebuild(origin, section);
    draft.add(section);
    drafts.put(apex, draft);
    return draft;
  }

  private ReplicaDraft rebuild(Origin origin, ReplySection next) {
    Name apex = next.apex();
    boolean alone = origin.staged(apex).isEmpty();
    ReplicaDraft draft =
        new ReplicaDraft(replica.zones(), apex, digest(apex), alone && next.end() != null);
    if (!alone) {
      byte[] prefix = origin.stagedPrefix(apex);
      replica
          .store()
          .scanPrefix(
              prefix,
              (key, part) -> {
                if (key.length > prefix.length) {
                  draft.add(ReplySection.read(new ByteReader(part)));
                }
                return true;
              });
    }
    return draft;
  }

  void remove(Name apex) {
    drafts.remove(apex);
  }

  void clear() {
    drafts.clear();
  }

  /** It means nothing while the zone is empty. */
  long digest(Name apex) {
    byte[] stored = replica.store().get(key(apex));
    return stored == null ? 0 : new ByteReader(stored).u64();
  }

  void setDigest(Name apex, long digest) {
    replica.store().put(key(apex), new ByteWriter().u64(digest).toBytes());
  }

  private static byte[] key(Name apex) {
    return PartialTable.DIGESTS.key().raw(apex.wire()).toBytes();
  }
}
