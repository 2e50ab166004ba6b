package interisland.replication.partial.ask;

import interisland.base.codec.ByteReader;
import interisland.base.codec.ByteWriter;
import interisland.base.store.StoredQueue;
import interisland.cluster.state.StateContext;
import interisland.dns.Name;
import interisland.replication.partial.wire.PartialTable;
import interisland.replication.partial.wire.ReplySection;
import interisland.zone.Zone;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Each partial replica's stored digest, and its {@link ReplicaDraft}. The state loop owns it. */
final class ReplicaDrafts {
  /** How much of a lost draft one command rebuilds, unless it brings the seal. */
  private static final int BYTES_AT_ONCE = 64 << 10;

  /** A draft, the origin whose staged sections it is made of, and how many of them it has. */
  private static final class Run {
    final String origin;
    final ReplicaDraft draft;
    long sections;

    Run(String origin, ReplicaDraft draft) {
      this.origin = origin;
      this.draft = draft;
    }
  }

  private final StateContext replica;
  private final Map<Name, Run> drafts = new HashMap<>();

  ReplicaDrafts(StateContext replica) {
    this.replica = replica;
  }

  /** The zone's draft, with all the staged sections and this one, which ends them. */
  ReplicaDraft with(Origin origin, ReplySection last) {
    Run run = run(origin, last.apex(), origin.staged(last.apex()).isEmpty());
    addStaged(origin, last.apex(), run, Long.MAX_VALUE);
    run.draft.add(last);
    run.sections++;
    return run.draft;
  }

  /** Adds the section that was just staged or, to a draft that was lost, some earlier ones. */
  void buildMore(Origin origin, Name apex) {
    if (isDrafted(origin, apex)) {
      addStaged(origin, apex, run(origin, apex, false), BYTES_AT_ONCE);
    }
  }

  /** Whether {@link #buildMore} has nothing left to do on this node. */
  boolean isBuilt(Origin origin, Name apex) {
    Run run = open(origin, apex);
    return !isDrafted(origin, apex) || (run != null && run.sections >= origin.staged(apex).size());
  }

  /**
   * Whether the zone's draft is built as sections arrive. A replica that has names and no SOA
   * cannot be revised, so its draft is made at the seal.
   */
  private boolean isDrafted(Origin origin, Name apex) {
    Zone zone = replica.zones().snapshot().get(apex);
    return zone == null
        || (!zone.whole()
            && zone.info().origin().equals(origin.island)
            && (zone.soa() != null || zone.size() == 0));
  }

  private @Nullable Run open(Origin origin, Name apex) {
    Run run = drafts.get(apex);
    return run != null && run.origin.equals(origin.island) && run.draft.isOpen() ? run : null;
  }

  private Run run(Origin origin, Name apex, boolean oneSection) {
    Run run = open(origin, apex);
    if (run == null) {
      run =
          new Run(origin.island, new ReplicaDraft(replica.zones(), apex, digest(apex), oneSection));
      drafts.put(apex, run);
    }
    return run;
  }

  private void addStaged(Origin origin, Name apex, Run run, long maxBytes) {
    StoredQueue staged = origin.staged(apex);
    for (long bytes = 0; bytes < maxBytes && run.sections < staged.size(); run.sections++) {
      byte[] section = staged.get(run.sections);
      run.draft.add(ReplySection.read(new ByteReader(section)));
      bytes += section.length;
    }
  }

  void remove(Name apex) {
    drafts.remove(apex);
  }

  /** Removes the zone's draft, unless it is made of another origin's sections. */
  void remove(Origin origin, Name apex) {
    drafts.computeIfPresent(apex, (_, run) -> run.origin.equals(origin.island) ? null : run);
  }

  void clear() {
    drafts.clear();
  }

  /** The zone's stored digest, which means nothing while the zone is empty. */
  long digest(Name apex) {
    byte[] stored = replica.store().get(key(apex));
    return stored == null ? 0 : new ByteReader(stored).u64();
  }

  void setDigest(Name apex, long digest) {
    replica.store().put(key(apex), new ByteWriter().u64(digest).toBytes());
  }

  void forgetDigest(Name apex) {
    if (replica.store().get(key(apex)) != null) {
      replica.store().delete(key(apex));
    }
  }

  private static byte[] key(Name apex) {
    return PartialTable.DIGESTS.key().raw(apex.wire()).toBytes();
  }
}
