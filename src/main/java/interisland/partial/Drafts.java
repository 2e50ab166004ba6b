package interisland.partial;

import interisland.codec.ByteReader;
import interisland.codec.ByteWriter;
import interisland.dns.Name;
import interisland.state.Replica;
import java.util.HashMap;
import java.util.Map;

/** Each partial replica's stored digest, and its {@link Draft}. The state loop owns it. */
final class Drafts {
  private final Replica replica;
  private final Map<Name, Draft> drafts = new HashMap<>();

  Drafts(Replica replica) {
    this.replica = replica;
  }

  /** The zone's draft, with this section added to those that are staged. */
  Draft with(Origin origin, Section section) {
    Name apex = section.apex();
    Draft known = drafts.get(apex);
    Draft draft = known != null && known.isOpen() ? known : rebuild(origin, section);
    draft.add(section);
    drafts.put(apex, draft);
    return draft;
  }

  private Draft rebuild(Origin origin, Section next) {
    Name apex = next.apex();
    boolean alone = origin.staged(apex).isEmpty();
    Draft draft = new Draft(replica.zones(), apex, digest(apex), alone && next.end() != null);
    if (!alone) {
      byte[] prefix = origin.stagedPrefix(apex);
      replica
          .store()
          .scanPrefix(
              prefix,
              (key, part) -> {
                if (key.length > prefix.length) {
                  draft.add(Section.read(new ByteReader(part)));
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
    return Table.DIGESTS.key().raw(apex.wire()).toBytes();
  }
}
