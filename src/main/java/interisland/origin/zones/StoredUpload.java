package interisland.origin.zones;

import static java.util.Objects.requireNonNull;

import interisland.base.codec.ByteWriter;
import interisland.base.store.Keyspace;
import interisland.cluster.state.StateContext;
import interisland.dns.Name;
import interisland.origin.serial.Numbering;
import interisland.zone.journal.Ledger;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One zone that reaches the state in the parts of {@link interisland.zone.delta.CopyCodec}: from a
 * file, from a primary, or from another island. The parts are stored, and their owner stores how
 * many there are. Building them early is only a head start, so this object may be dropped at any
 * time. The state loop owns it.
 */
public final class StoredUpload {
  private final StateContext replica;
  private final byte[] prefix;
  private @Nullable ZoneAssembly begun;

  /** The prefix starts each part's key. It should be in a {@link Keyspace#FILED} table. */
  public StoredUpload(StateContext replica, ByteWriter prefix) {
    this.replica = replica;
    this.prefix = prefix.toBytes();
  }

  public void append(int index, byte[] part) {
    replica.store().put(key(index), part);
  }

  /** Any thread may call. */
  public byte[] part(int index) {
    return requireNonNull(replica.store().get(key(index)));
  }

  /**
   * Has the parts so far built in the background.
   *
   * @param numbering null for a zone that keeps its serial
   * @param whole whether no part is to follow
   */
  public void buildAhead(Name apex, @Nullable Numbering numbering, int parts, boolean whole) {
    ZoneAssembly assembly = takeAssembly(apex, numbering, parts, whole);
    begun = assembly;
    replica.background().execute(assembly::help);
  }

  /** Ends once this node has built a whole upload, and at once for any other. */
  CompletableFuture<?> built() {
    return begun != null && begun.isClosed()
        ? begun.ended()
        : CompletableFuture.completedFuture(true);
  }

  /** The zone of so many parts. It throws what is wrong with them. */
  Ledger.Copy finish(Name apex, @Nullable Numbering numbering, int parts) {
    return takeAssembly(apex, numbering, parts, true).result();
  }

  /**
   * As {@link #finish}, with one more part that is not stored. Any thread may run the supplier,
   * until the upload is abandoned.
   */
  public Supplier<Ledger.Copy> finishWith(Name apex, int parts, byte[] last) {
    ZoneAssembly assembly = takeAssembly(apex, null, parts, false);
    assembly.add(() -> last);
    assembly.close();
    return assembly::result;
  }

  /** Deletes the parts, which are this many. */
  public void abandon(int parts) {
    begun = null;
    for (int index = 0; index < parts; index++) {
      replica.store().delete(key(index));
    }
  }

  private ZoneAssembly takeAssembly(
      Name apex, @Nullable Numbering numbering, int parts, boolean whole) {
    ZoneAssembly assembly = begun;
    begun = null;
    if (assembly == null || !assembly.leadsTo(apex, numbering, parts, whole)) {
      assembly =
          new ZoneAssembly(apex, replica.zones().newBuilder(apex), numbering, replica.background());
    }
    while (assembly.parts() < parts) {
      int index = assembly.parts();
      assembly.add(() -> part(index));
    }
    if (whole) {
      assembly.close();
    }
    return assembly;
  }

  private byte[] key(int index) {
    return new ByteWriter().raw(prefix).u32(index).toBytes();
  }
}
