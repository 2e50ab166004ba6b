package interisland.origin.zones;

import static java.util.Objects.requireNonNull;

import interisland.dns.Serials;
import interisland.origin.serial.Numbering;
import interisland.zone.ZoneEditor;
import interisland.zone.delta.CopyCodec;
import interisland.zone.journal.Ledger;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;
import org.xbill.DNS.Type;

/**
 * A zone that is being built from the parts of an upload. The state loop adds them, and whichever
 * thread gets there first does the work, so the result is the same on every node.
 */
final class ZoneAssembly {
  private record Part(byte[] bytes, boolean last) {}

  private final ZoneEditor.Builder builder;
  private final @Nullable Numbering numbering;
  private final Queue<Part> waiting = new ConcurrentLinkedQueue<>();
  private final Lock working = new ReentrantLock();
  private final CompletableFuture<Boolean> ended = new CompletableFuture<>();
  private Ledger.@Nullable Copy copy;
  private @Nullable Throwable failure;

  /** With no numbering, the zone keeps its serial. */
  ZoneAssembly(ZoneEditor.Builder builder, @Nullable Numbering numbering) {
    this.builder = builder;
    this.numbering = numbering;
  }

  @Nullable Numbering numbering() {
    return numbering;
  }

  void add(byte[] part, boolean last) {
    waiting.add(new Part(part, last));
  }

  /** Ends once {@link #result} has nothing to wait for. */
  CompletableFuture<Boolean> ended() {
    return ended;
  }

  /** Works through the parts so far, unless another thread is at it. */
  void help() {
    while (!waiting.isEmpty() && working.tryLock()) {
      workAndUnlock();
    }
  }

  /** Waits for the parts so far, and throws what is wrong with them. */
  void check() {
    working.lock();
    workAndUnlock();
    if (failure instanceof Error error) {
      throw error;
    } else if (failure != null) {
      throw (RuntimeException) failure;
    }
  }

  /** The last part must have been added. */
  Ledger.Copy result() {
    check();
    return requireNonNull(copy);
  }

  private void workAndUnlock() {
    try {
      for (Part part; (part = waiting.poll()) != null; ) {
        if (failure == null) {
          build(part);
        }
      }
    } catch (RuntimeException | Error e) {
      // After an error too, or the next thread would go on without the part that was lost.
      failure = e;
      ended.complete(false);
    } finally {
      working.unlock();
    }
  }

  private void build(Part part) {
    CopyCodec.decode(
        part.bytes(),
        record ->
            builder.add(
                record.type() == Type.SOA && numbering != null
                    ? Serials.with(record, numbering.firstSerial(Serials.of(record)))
                    : record));
    if (part.last()) {
      copy = Ledger.Copy.of(builder.finish());
      ended.complete(true);
    }
  }
}
