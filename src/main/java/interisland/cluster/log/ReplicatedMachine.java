package interisland.cluster.log;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** What an island's log drives. Every call is on the state loop. */
public interface ReplicatedMachine {
  /** The one format whose log this version applies, and whose checkpoints it writes. */
  int NEWEST_FORMAT = 8;

  /** The earliest format whose checkpoints it reads, as in a backup. */
  int OLDEST_FORMAT = 5;

  /** A checkpoint's state outside the store. Nothing reads it until it is adopted. */
  interface Draft {
    /** As {@link ReplicatedMachine#redo}. */
    void redo(byte[] changes);

    /** Whether the checkpoint is still being read, on other threads. */
    default boolean isLoading() {
      return false;
    }

    /**
     * Ends any loading or redoing that is still under way. It throws before anything is adopted.
     */
    default void finish() {}

    /** Makes the draft the machine's state. The store already holds the rest. */
    void adopt(long position, List<Member> voters);
  }

  /**
   * Applies one committed command, exactly once. The effect depends only on the state and the
   * arguments. A {@link interisland.base.health.Refusal} goes to the proposer, as the result does.
   *
   * @param time mission time when the command was proposed
   */
  Object apply(long position, long time, byte[] command);

  /** Applies a new leader's first entry. */
  default void interrupted() {}

  /** The state now belongs to a later format, which the checkpoint that follows must say. */
  default void switchTo(int format) {}

  /** Follows the commands of each log entry, and is called for entries that have none. */
  void applied(long position, List<Member> voters);

  /**
   * Puts buffered state into the store, which is saved next. The task, on a background thread,
   * writes the machine's own files into the checkpoint's folder.
   *
   * @param previous an earlier checkpoint's folder, whose unchanged files the task may link to; it
   *     may be deleted at any time
   */
  Runnable checkpoint(Path folder, @Nullable Path previous);

  /** A checkpoint that shares nothing. */
  default Runnable checkpoint(Path folder) {
    return checkpoint(folder, null);
  }

  /**
   * Reads back the bytes of a file that a checkpoint's task wrote, and throws {@link
   * interisland.base.codec.MalformedException} if it is damaged. Any thread may call.
   */
  default void check(Path file, InputStream bytes) throws IOException {}

  /**
   * Reads a checkpoint's files, and leaves the machine as it is. A large file is not checked
   * beforehand, so throw {@link interisland.base.codec.MalformedException} if one is damaged.
   */
  Draft draft(Path folder);

  /** Has the entry that is being applied make a view for readers, whether or not it changes any. */
  default void makeView() {}

  /**
   * Puts buffered state into the store, as a checkpoint does. The supplier, on a background thread,
   * hashes the part of the state outside the store whose turn it is.
   */
  LongSupplier beginDigest(long turn);

  /**
   * The supplier, on a background thread, says whether all that is outside the store still fits the
   * hashes that the machine keeps of it. It may take long.
   */
  default BooleanSupplier beginSelfCheck() {
    return () -> true;
  }

  /** The entry being applied has thrown, and not because of the disk. A restore follows. */
  default void commandFailed() {}

  /** How many turns of {@link #beginDigest} cover all that is outside the store. */
  default int digestTurns() {
    return 1;
  }

  /** About the size of what {@link #takeChanges} would give. */
  long changedBytes();

  /**
   * Puts buffered state into the store, as a checkpoint does, and gives what has changed outside
   * the store since the last call or restore. Null if that is more than a few MiB.
   */
  byte @Nullable [] takeChanges();

  /** Makes changes that any node took, from this same state. The store has their writes too. */
  void redo(byte[] changes);

  /** Follows a series of {@link #redo}s, as the end of a restore does. */
  void redone(long position, List<Member> voters);
}
