package interisland.origin.zones;

import static java.util.Objects.requireNonNull;

import interisland.base.codec.ByteWriter;
import interisland.base.codec.Cbor;
import interisland.cluster.state.StateContext;
import interisland.dns.Name;
import interisland.origin.serial.Numbering;
import interisland.zone.journal.Ledger;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The zones that are arriving through the log in parts, which are stored, and built as they come.
 * The state loop owns it.
 */
public final class Uploads {
  /** So many parts of the upload with this id. */
  public record Upload(long id, int parts) {}

  /** The records of an upload so far. It can be made again from the stored parts. */
  private record Building(Upload upload, boolean whole, ZoneAssembly assembly) {}

  private final StateContext replica;
  private final Function<Name, ByteWriter> uploadKey;
  private final Function<Name, ByteWriter> partsPrefix;
  private final Map<Name, Building> buildings = new HashMap<>();

  public Uploads(
      StateContext replica,
      Function<Name, ByteWriter> uploadKey,
      Function<Name, ByteWriter> partsPrefix) {
    this.replica = replica;
    this.uploadKey = uploadKey;
    this.partsPrefix = partsPrefix;
  }

  public void reload() {
    buildings.clear();
  }

  public @Nullable Upload stored(Name apex) {
    byte[] row = replica.store().get(uploadKey.apply(apex).toBytes());
    return row == null ? null : Cbor.decode(row, Upload.class);
  }

  public void drop(Name apex) {
    buildings.remove(apex);
    replica.store().deletePrefix(uploadKey.apply(apex).toBytes());
    replica.store().deletePrefix(partsPrefix.apply(apex).toBytes());
  }

  /** Ends once this node has built an upload whose last part it has applied. */
  public CompletableFuture<?> built(Name apex) {
    Building known = buildings.get(apex);
    return known != null && known.whole()
        ? known.assembly().ended()
        : CompletableFuture.completedFuture(true);
  }

  /** Keeps the next part of a zone that keeps its serial, and builds it in the background. */
  public void add(Name apex, Upload before, byte[] part, boolean last) {
    add(apex, before, part, last, null);
  }

  void add(Name apex, Upload before, byte[] part, boolean last, @Nullable Numbering numbering) {
    ZoneAssembly assembly = take(apex, before, part, last, numbering);
    keep(apex, before, part, last, assembly);
    replica.background().execute(assembly::help);
  }

  /** The zone of a whole upload, with its own serial. */
  public Ledger.Copy result(Name apex, Upload upload) {
    return assemblyAt(apex, upload, true, null).result();
  }

  /** Gives the assembly of all the parts up to and including this one. */
  ZoneAssembly take(
      Name apex, Upload before, byte[] part, boolean last, @Nullable Numbering numbering) {
    if (before.parts() == 0) {
      replica.store().deletePrefix(partsPrefix.apply(apex).toBytes());
    }
    ZoneAssembly assembly = assemblyAt(apex, before, false, numbering);
    assembly.add(part, last);
    return assembly;
  }

  void keep(Name apex, Upload before, byte[] part, boolean last, ZoneAssembly assembly) {
    Upload after = new Upload(before.id(), before.parts() + 1);
    replica.store().put(partsPrefix.apply(apex).u32(before.parts()).toBytes(), part);
    replica.store().put(uploadKey.apply(apex).toBytes(), Cbor.encode(after));
    buildings.put(apex, new Building(after, last, assembly));
  }

  ZoneAssembly assemblyAt(Name apex, Upload upload, boolean whole, @Nullable Numbering numbering) {
    Building known = buildings.remove(apex);
    if (known != null
        && known.upload().equals(upload)
        && known.whole() == whole
        && Objects.equals(known.assembly().numbering(), numbering)) {
      return known.assembly();
    }
    ZoneAssembly assembly = new ZoneAssembly(replica.zones().newBuilder(apex), numbering);
    for (int index = 0; index < upload.parts(); index++) {
      assembly.add(
          requireNonNull(replica.store().get(partsPrefix.apply(apex).u32(index).toBytes())),
          whole && index == upload.parts() - 1);
    }
    return assembly;
  }
}
