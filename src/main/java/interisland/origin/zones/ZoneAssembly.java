package interisland.origin.zones;

import static java.util.Objects.requireNonNull;

import interisland.cluster.state.SharedWork;
import interisland.dns.Name;
import interisland.dns.Rr;
import interisland.dns.Serials;
import interisland.origin.serial.Numbering;
import interisland.zone.Zone;
import interisland.zone.ZoneEditor;
import interisland.zone.delta.CopyCodec;
import interisland.zone.journal.Ledger;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.xbill.DNS.Type;

/**
 * A zone that is being built from the parts of an upload. The state loop adds them, and whichever
 * thread gets there first does the work, so the result is the same on every node.
 */
final class ZoneAssembly {
  private final Name apex;
  private final Executor background;
  private final ZoneEditor.Builder builder;
  private final @Nullable Numbering numbering;
  private final Queue<Runnable> waiting = new ConcurrentLinkedQueue<>();
  private final Lock working = new ReentrantLock();
  private final CompletableFuture<Boolean> ended = new CompletableFuture<>();
  private Ledger.@Nullable Copy copy;
  private @Nullable Throwable failure;
  private int parts;
  private boolean closed;

  /** With no numbering, the zone keeps its serial. */
  ZoneAssembly(
      Name apex, ZoneEditor.Builder builder, @Nullable Numbering numbering, Executor background) {
    this.background = background;
    this.apex = apex;
    this.builder = builder;
    this.numbering = numbering;
  }

  /**
   * Whether this assembly can become the one described, by taking more parts and, if {@code whole},
   * closing.
   */
  boolean leadsTo(Name itsApex, @Nullable Numbering itsNumbering, int itsParts, boolean whole) {
    return apex.equals(itsApex)
        && Objects.equals(numbering, itsNumbering)
        && (closed ? whole && parts == itsParts : parts <= itsParts);
  }

  int parts() {
    return parts;
  }

  boolean isClosed() {
    return closed;
  }

  /** The part is read only when its turn comes, so a builder that lags holds none on the heap. */
  void add(Supplier<byte[]> part) {
    parts++;
    waiting.add(() -> CopyCodec.decode(part.get(), this::take));
  }

  /** No part follows. */
  void close() {
    if (!closed) {
      closed = true;
      waiting.add(this::finish);
    }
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

  /** Waits for a closed assembly, and throws what is wrong with its parts. */
  Ledger.Copy result() {
    working.lock();
    workAndUnlock();
    if (failure instanceof Error error) {
      throw error;
    } else if (failure != null) {
      throw (RuntimeException) failure;
    }

    return requireNonNull(copy);
  }

  private void workAndUnlock() {
    try {
      for (Runnable step; (step = waiting.poll()) != null; ) {
        if (failure == null) {
          step.run();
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

  private void take(Rr record) {
    builder.add(
        record.type() == Type.SOA && numbering != null
            ? Serials.with(record, numbering.firstSerial(Serials.of(record)))
            : record);
  }

  /** Another thread may work out the digest while this one indexes the zone. */
  private void finish() {
    AtomicReference<SharedWork<Ledger.Copy>> digesting = new AtomicReference<>();
    Zone zone =
        builder.finish(
            records -> digesting.set(SharedWork.begin(background, () -> Ledger.Copy.of(records))));
    copy = new Ledger.Copy(zone, requireNonNull(digesting.get()).result().digest());
    ended.complete(true);
  }
}
