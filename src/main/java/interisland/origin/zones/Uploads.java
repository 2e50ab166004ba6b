package interisland.origin.zones;

import interisland.base.codec.ByteWriter;
import interisland.base.codec.Cbor;
import interisland.cluster.state.StateContext;
import interisland.dns.Name;
import interisland.origin.serial.Numbering;
import interisland.zone.Zone;
import interisland.zone.delta.CopyCodec;
import interisland.zone.journal.Ledger;
import java.util.HashMap;
import java.util.Iterator;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The own zones that are arriving through the log, each as a {@link StoredUpload} under its apex.
 * The state loop owns it.
 */
public final class Uploads {
  /** A smaller zone is built again in a few milliseconds. */
  private static final int LEAST_REUSED_NAMES = 1000;

  /** An upload's id, and how many of its parts are stored. */
  public record Upload(long id, int parts) {}

  private final StateContext replica;
  private final Function<Name, ByteWriter> uploadKey;
  private final Function<Name, ByteWriter> partsPrefix;
  private final Map<Name, StoredUpload> underWay = new HashMap<>();

  /** What this node is proposing. It only saves time, and any thread may change it. */
  private final Map<Name, OwnParts> proposed = new ConcurrentHashMap<>();

  public Uploads(
      StateContext replica,
      Function<Name, ByteWriter> uploadKey,
      Function<Name, ByteWriter> partsPrefix) {
    this.replica = replica;
    this.uploadKey = uploadKey;
    this.partsPrefix = partsPrefix;
  }

  public void reload() {
    underWay.clear();
    proposed.clear();
  }

  /** A zone's parts on their way to the log. Close it once they are installed, or given up. */
  public record Proposal(Iterator<byte[]> parts, Runnable end) implements AutoCloseable {
    @Override
    public void close() {
      end.run();
    }
  }

  /**
   * Cuts a checked zone into parts. A lone gateway then installs that very zone, in half the time
   * and memory. With peers it builds as they do, which tells it how long they need. Any thread may
   * call.
   */
  public Proposal propose(Zone zone) {
    if (zone.size() < LEAST_REUSED_NAMES || !replica.isAlone()) {
      return new Proposal(CopyCodec.encodeQuickly(zone), () -> {});
    }
    Name apex = zone.apex();
    OwnParts parts = new OwnParts(zone, replica.background());
    proposed.put(apex, parts);
    return new Proposal(parts, () -> proposed.remove(apex, parts));
  }

  public @Nullable Upload stored(Name apex) {
    byte[] row = replica.store().get(uploadKey.apply(apex).toBytes());
    return row == null ? null : Cbor.decode(row, Upload.class);
  }

  public void drop(Name apex) {
    Upload stored = stored(apex);
    if (stored != null) {
      at(apex).abandon(stored.parts());
      replica.store().delete(uploadKey.apply(apex).toBytes());
    }
    underWay.remove(apex);
  }

  /** Ends once this node has built an upload whose last part it has applied. */
  public CompletableFuture<?> built(Name apex) {
    OwnParts own = proposed.get(apex);
    if (own != null && own.areStored()) {
      return own.built();
    }
    StoredUpload known = underWay.get(apex);
    return known == null ? CompletableFuture.completedFuture(true) : known.built();
  }

  /**
   * Keeps the next part, and builds it in the background. A first part drops any earlier upload.
   *
   * @param numbering null for a zone that keeps its serial
   */
  public void add(
      Name apex, Upload before, byte[] part, boolean last, @Nullable Numbering numbering) {
    if (before.parts() == 0) {
      drop(apex);
    }
    Upload after = new Upload(before.id(), before.parts() + 1);
    replica.store().put(uploadKey.apply(apex).toBytes(), Cbor.encode(after));
    at(apex).append(before.parts(), part);
    OwnParts own = proposed.get(apex);
    if (own == null || !own.recognise(before.parts(), part)) {
      at(apex).buildAhead(apex, numbering, after.parts(), last);
    }
  }

  /** The zone of a whole upload. */
  public Ledger.Copy result(Name apex, Upload upload, @Nullable Numbering numbering) {
    OwnParts own = proposed.remove(apex);
    return own != null && own.areStored()
        ? own.result(numbering)
        : at(apex).finish(apex, numbering, upload.parts());
  }

  private StoredUpload at(Name apex) {
    return underWay.computeIfAbsent(apex, _ -> new StoredUpload(replica, partsPrefix.apply(apex)));
  }
}
