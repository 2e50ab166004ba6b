package interisland.cluster.member;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import interisland.base.codec.ByteReader;
import interisland.base.codec.ByteWriter;
import interisland.base.health.Refusal;
import interisland.base.store.Keyspace;
import interisland.base.store.Store;
import interisland.cluster.log.Member;
import interisland.cluster.log.ReplicatedMachine;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A machine whose state is a hash of every command so far, kept both in its own file and in the
 * store. A command starts with a 64-bit number; a negative one is refused.
 */
public final class ChainMachine implements ReplicatedMachine {
  /** Sees each step, to compare it with other nodes'. */
  public interface Witness {
    default void command(long position, long number, long count) {}

    default void state(long position, long hash, List<Member> voters) {}
  }

  private static final byte[] HASH = Keyspace.GATEWAY.key(0).toBytes();
  private static final String FILE = "chain";

  private final Store store;
  private final Witness witness;
  volatile long position;
  public long count;
  volatile long hash;
  public volatile int restores;

  /** What happens on other threads while the next restore has yet to read its folder. */
  Consumer<Path> duringRestore = _ -> {};

  /** Whether its drafts say that they are still being read. */
  boolean loading;

  /** What happens while the machine reloads after effects. */
  public Runnable duringReload = () -> {};

  /** Whether its effects are as large as the commands that they stand for. */
  public boolean hasLargeEffects;

  /** Which commands throw, after they have changed the state. */
  public LongPredicate failsOn = _ -> false;

  /** The commands that this process has applied itself. */
  public long work;

  /** Machines with other rules get another state from the same command. */
  int rules;

  /** How many more files its checkpoints have. */
  int ballast;

  private long changedBytes;

  public ChainMachine(Store store, Witness witness) {
    this.store = store;
    this.witness = witness;
  }

  public static Founding.Contents first(String input) {
    return (store, folder) -> {
      new ChainMachine(store, new Witness() {}).checkpoint(folder).run();
      return input.getBytes(UTF_8);
    };
  }

  static byte[] command(long number, int size) {
    byte[] command = new byte[Math.max(size, Long.BYTES)];
    new SplittableRandom(number).nextBytes(command);
    return ByteBuffer.wrap(command).putLong(number).array();
  }

  public boolean holds(long number) {
    return Arrays.equals(store.get(key(number)), key(number));
  }

  /** One command in three has a filed row. */
  private static byte[] key(long number) {
    return Keyspace.GATEWAY.key(number % 3 == 0 ? Keyspace.FILED : 1).u64(number).toBytes();
  }

  /** Returns the command's number. */
  @Override
  public Object apply(long at, long time, byte[] command) {
    long number = ByteBuffer.wrap(command).getLong();
    if (number < 0) {
      throw new Refusal(Refusal.Reason.INVALID, "a negative number");
    }
    if (holds(number) || !Arrays.equals(command, command(number, command.length))) {
      throw new AssertionError("command " + number + " was applied twice, or garbled");
    }
    hash = (hash * 31 + number) * 31 + time + command.length + rules;
    count++;
    work++;
    changedBytes += command.length;
    store.put(key(number), key(number));
    if (failsOn.test(number)) {
      throw new IllegalStateException("command " + number + " is half applied");
    }
    witness.command(at, number, count);
    return number;
  }

  @Override
  public void applied(long at, List<Member> voters) {
    assertThat(at).isEqualTo(position + 1);
    position = at;
    witness.state(at, hash, voters);
  }

  @Override
  public Runnable checkpoint(Path folder, @Nullable Path previous) {
    byte[] saved = new ByteWriter().u64(hash).u64(count).toBytes();
    store.put(HASH, saved);
    return () -> {
      try {
        Files.write(folder.resolve(FILE), saved);
        for (int i = 0; i < ballast; i++) {
          Files.write(
              folder.resolve("ballast-" + i), Arrays.copyOf(command(i, 500), 500 << (i % 10)));
        }
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    };
  }

  @Override
  public LongSupplier beginDigest(long turn) {
    store.put(HASH, new ByteWriter().u64(hash).u64(count).toBytes());
    long now = hash;
    return () -> now;
  }

  @Override
  public long changedBytes() {
    return changedBytes;
  }

  @Override
  public byte @Nullable [] takeChanges() {
    byte[] saved = new ByteWriter().u64(hash).u64(count).toBytes();
    store.put(HASH, saved);
    boolean large = changedBytes > 1 << 20;
    int padding = hasLargeEffects ? (int) changedBytes : 0;
    changedBytes = 0;
    return large ? null : Arrays.copyOf(saved, saved.length + padding);
  }

  @Override
  public void redo(byte[] changes) {
    assertThat(store.get(HASH)).isEqualTo(Arrays.copyOf(changes, 2 * Long.BYTES));
    ByteReader in = new ByteReader(changes);
    hash = in.u64();
    count = in.u64();
  }

  @Override
  public void redone(long at, List<Member> voters) {
    duringReload.run();
    position = at;
    witness.state(at, hash, voters);
  }

  @Override
  @SuppressWarnings("NonAtomicVolatileUpdate") // one writer
  public Draft draft(Path folder) {
    Consumer<Path> meanwhile = duringRestore;
    duringRestore = _ -> {};
    meanwhile.accept(folder);
    byte[] saved;
    try {
      saved = Files.readAllBytes(folder.resolve(FILE));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    restores++;
    return new Draft() {
      private byte[] latest = saved;

      @Override
      public void redo(byte[] changes) {
        latest = changes;
      }

      @Override
      public boolean isLoading() {
        return loading;
      }

      @Override
      public void adopt(long at, List<Member> voters) {
        ChainMachine.this.redo(latest);
        redone(at, voters);
      }
    };
  }
}
