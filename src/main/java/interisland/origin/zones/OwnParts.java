package interisland.origin.zones;

import static java.util.Objects.requireNonNull;

import interisland.cluster.state.SharedWork;
import interisland.dns.Serials;
import interisland.origin.serial.Numbering;
import interisland.zone.Zone;
import interisland.zone.ZoneBuilder;
import interisland.zone.delta.CopyCodec;
import interisland.zone.journal.Ledger;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The parts that this node makes of a zone which it has built and checked. If the log then brings
 * these very parts, the zone need not be built from them again. One thread at a time takes the
 * parts, and the state loop owns the rest.
 */
final class OwnParts implements Iterator<byte[]> {
  private final Iterator<byte[]> parts;
  private final List<Long> checksums = new CopyOnWriteArrayList<>();
  private final SharedWork<Zone> indexing;
  private final SharedWork<Ledger.Copy> digesting;
  private volatile boolean allMade;
  private int recognised;

  /** The zone is indexed and digested while its parts go through the log. */
  OwnParts(Zone zone, Executor background) {
    parts = CopyCodec.encodeQuickly(zone);
    indexing = SharedWork.begin(background, () -> ZoneBuilder.forServing(zone));
    // One after the other, so that a thread is left to make the parts.
    digesting = SharedWork.begin(indexing.after(background), () -> Ledger.Copy.of(zone));
  }

  @Override
  public boolean hasNext() {
    return parts.hasNext();
  }

  @Override
  public byte[] next() {
    byte[] part = parts.next();
    checksums.add(checksum(part));
    allMade = !parts.hasNext();
    return part;
  }

  /** Whether the stored upload, which now ends with this part, is the start of these parts. */
  boolean recognise(int index, byte[] part) {
    boolean ours =
        (index == 0 || index == recognised)
            && index < checksums.size()
            && checksums.get(index) == checksum(part);
    recognised = ours ? index + 1 : 0;
    return ours;
  }

  /** Whether the stored upload is all of these parts. */
  boolean areStored() {
    return allMade && recognised == checksums.size();
  }

  CompletableFuture<?> built() {
    return CompletableFuture.allOf(indexing.ended(), digesting.ended());
  }

  /** See {@link ZoneAssembly#result}. */
  Ledger.Copy result(@Nullable Numbering numbering) {
    Ledger.Copy copy = new Ledger.Copy(indexing.result(), digesting.result().digest());
    int own = Serials.of(requireNonNull(copy.built().soa()));
    int first = numbering == null ? own : numbering.firstSerial(own);
    return first == own ? copy : copy.withSerial(first);
  }

  private static long checksum(byte[] part) {
    CRC32C crc = new CRC32C();
    crc.update(part);
    return crc.getValue();
  }
}
