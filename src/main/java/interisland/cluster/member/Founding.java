package interisland.cluster.member;

import interisland.base.codec.ByteReader;
import interisland.base.codec.ByteWriter;
import interisland.base.codec.MalformedException;
import interisland.base.codec.Sha256;
import interisland.base.health.Refusal;
import interisland.base.store.Disk;
import interisland.base.store.Folders;
import interisland.base.store.Keyspace;
import interisland.base.store.Store;
import interisland.base.store.UnwritableException;
import interisland.cluster.folder.Checkpoint;
import interisland.cluster.folder.DataFolder;
import interisland.cluster.folder.Enrolment;
import interisland.cluster.log.LogRecord;
import interisland.cluster.log.LogStore;
import interisland.cluster.log.Mark;
import interisland.cluster.log.Member;
import interisland.cluster.log.Members;
import interisland.cluster.log.Operation;
import interisland.cluster.log.ReplicatedMachine;
import interisland.cluster.log.SideJournal;
import interisland.cluster.log.Stamp;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The offline acts that give a data folder its first state. Only these start a cluster: a node with
 * an empty folder waits for one that exists. A new cluster refuses a folder that holds state.
 */
public final class Founding {
  /** Writes the first state. */
  @FunctionalInterface
  public interface Contents {
    /**
     * Fills the store, and writes the machine's files into the folder.
     *
     * @return a digest of the input. Nodes founded with other digests, or other voters, belong to
     *     another cluster.
     */
    byte[] write(Store store, Path folder);
  }

  private static final long FIRST_POSITION = 1;

  private Founding() {}

  /** Founds a node of a new cluster, and returns its checkpoint's folder. */
  public static Path found(Disk disk, List<Member> voters, Contents contents) {
    return write(empty(disk), null, voters, contents);
  }

  /**
   * Founds a node of a new cluster that carries on from another's checkpoint. The contents get that
   * checkpoint's store to amend, and write all the machine's files again. What the folder held is
   * set aside, but only once the new state is complete.
   */
  public static Path refound(Disk disk, Path checkpoint, List<Member> voters, Contents contents) {
    DataFolder data = DataFolder.ofStopped(disk);
    data.clearScratchBut(checkpoint);
    return write(data, sound(checkpoint), voters, contents);
  }

  /** Founds one more node of a cluster that has not yet run, from the first node's checkpoint. */
  public static Path foundLike(Disk disk, Path checkpoint) {
    DataFolder data = empty(disk);
    Checkpoint copy =
        new Checkpoint(
            data.newScratch("founding").resolve("copy"), Checkpoint.read(checkpoint).manifest());
    Folders.copy(checkpoint, copy.folder());
    copy.adopt(disk);
    return data.begin(copy).folder();
  }

  /** Tells a stopped node not to try an entry, and to ask its island to give it up. */
  public static void skip(Disk disk, long position) {
    DataFolder.Contents contents = open(DataFolder.ofStopped(disk));
    try (LogStore log = contents.log()) {
      LogRecord entry = position > contents.checkpoint().position() ? log.entry(position) : null;
      if (entry == null || !(Operation.decode(entry.operation()) instanceof Operation.Batch)) {
        throw new Refusal(
            Refusal.Reason.INVALID,
            "this node has no commands to apply at %d; its checkpoint is at %d, and its log ends at %d"
                .formatted(position, contents.checkpoint().position(), log.lastAtOpening()));
      }
      if (position <= log.onceApplied()) {
        throw new Refusal(
            Refusal.Reason.CONFLICT,
            "this node has applied entry %d, and clients may have seen it. Check the position; if it fails only now, go back to the earlier version, or run: interisland salvage"
                .formatted(position));
      }
      log.orderSkip(position);
      log.sync();
    }
  }

  /** Takes back an order to {@link #skip} on which the island has not begun to vote. */
  public static void cancelSkip(Disk disk, long position) {
    try (LogStore log = open(DataFolder.ofStopped(disk)).log()) {
      if (hasVotesOn(log, position)) {
        throw new Refusal(
            Refusal.Reason.CONFLICT, "it is too late: the log has votes on entry " + position);
      }
      if (!log.cancelSkip(position)) {
        throw Refusal.invalid("this node has no order to skip entry " + position);
      }
      log.sync();
    }
  }

  private static boolean hasVotesOn(LogStore log, long position) {
    return LongStream.range(Math.max(position, log.base()), log.lastAtOpening())
        .mapToObj(before -> log.entry(before + 1))
        .anyMatch(
            entry ->
                entry != null
                    && Operation.decode(entry.operation()) instanceof Operation.Verdict vote
                    && vote.position() == position);
  }

  /**
   * Takes the operator's word that a stopped node's folder, though copied, is its latest, and that
   * what is left of its {@link SideJournal} will do. That counts for nothing against evidence.
   */
  public static void trust(Disk disk, Member member) {
    DataFolder data = DataFolder.ofStopped(disk);
    data.syncAll(); // first, since an open log deletes its old files in the background
    try (LogStore log = open(data).log()) {
      if (data.isRefuted() || !log.mayBelongTo(member)) {
        throw new Refusal(
            Refusal.Reason.CONFLICT,
            "%s %s. Start the node as it is, and a majority of the others will refill it. If none can come back, run: interisland salvage"
                .formatted(
                    disk.root(),
                    data.isRefuted()
                        ? "is known to be old or wrong"
                        : "is the folder of another member than " + member.name()));
      }
      log.setVouched(true);
      log.setAwaitsAll(false);
      Stamp.create(disk, log.stamp().name() + 1).apply(disk, log);
      Folders.delete(SideJournal.mark(disk));
      disk.sync(disk.root());
    }
  }

  /** Whether the folder holds a node's state, sound or not. */
  public static boolean holdsState(Disk disk) {
    return !DataFolder.ofStopped(disk).isEmpty();
  }

  /**
   * Records which member owns a new folder. It stays that member at any address, and no other
   * starts on a copy of it.
   *
   * @param awaitsAll whether it may be the member's second in its epoch; see {@link FirstStart}
   */
  public static void assign(Disk disk, Member member, boolean awaitsAll) {
    DataFolder data = DataFolder.ofStopped(disk);
    try (LogStore log = data.open(data.newestCheckpoint()).log()) {
      log.setOwner(member.name());
      log.setAwaitsAll(awaitsAll);
      log.sync();
    }
    Enrolment.record(disk, member);
  }

  /**
   * Has the next founding await every member until {@link #assign} says otherwise, in case it is
   * cut short between the two.
   */
  public static void expectPeers(Disk disk) {
    Folders.create(DataFolder.ofStopped(disk).announced());
  }

  /** Says that a founding is about to begin. */
  public static void announce(Disk disk, long epoch) {
    Path announced = DataFolder.ofStopped(disk).announced();
    Folders.create(announced.resolve(Long.toString(epoch)));
    disk.sync(announced);
    disk.sync(disk.root());
  }

  /** The epochs of the foundings that were announced, and never took effect. */
  public static List<String> unfinished(Disk disk) {
    return Folders.list(DataFolder.ofStopped(disk).announced()).stream()
        .map(path -> String.valueOf(path.getFileName()))
        .toList();
  }

  /** Whether the folder holds a founding that no node has ever started on. */
  public static boolean isUnused(Disk disk) {
    if (!holdsState(disk)) {
      return false;
    }
    try (LogStore log = DataFolder.ofStopped(disk).open().log()) {
      return log.stamp().name() == DataFolder.FOUNDING_STAMP;
    } catch (MalformedException | UncheckedIOException _) {
      return false;
    }
  }

  /** Takes back a first founding that {@link #isUnused}, since its input can make it again. */
  public static void retract(Disk disk) {
    DataFolder data = DataFolder.ofStopped(disk);
    if (isUnused(disk) && data.newestCheckpoint().position() == FIRST_POSITION) {
      data.clear();
    }
  }

  /** Checks every file of a checkpoint, such as a backup, and returns its position in the log. */
  public static long verify(Path checkpoint) {
    return sound(checkpoint).position();
  }

  private static Path write(
      DataFolder data, @Nullable Checkpoint from, List<Member> voters, Contents contents) {
    if (voters.isEmpty()
        || voters.size() > Members.MAX_VOTERS
        || voters.stream().map(Member::name).distinct().count() < voters.size()) {
      throw new Refusal(
          Refusal.Reason.INVALID,
          "an island needs 1 to " + Members.MAX_VOTERS + " members with different names");
    }
    Disk disk = data.disk();
    Path folder = data.newScratch("founding");
    Path working = data.newScratch("state");
    byte[] digest;
    try (Store store = disk.openCopy(from == null ? null : from.store(), working)) {
      store.deletePrefix(new byte[] {(byte) Keyspace.CONSENSUS.code()});
      digest = contents.write(store, folder);
      store.saveTo(folder.resolve(Checkpoint.STORE));
    }
    Folders.delete(working);
    Checkpoint.nameFormat(folder, ReplicatedMachine.NEWEST_FORMAT);
    Mark mark =
        new Mark(
            from == null ? FIRST_POSITION : from.position(),
            1,
            voters.stream().sorted(Comparator.comparing(Member::name)).toList());
    byte[] ancestry =
        mark.write(new ByteWriter().u64(from == null ? 0 : from.manifest().cluster())).toBytes();
    long cluster = new ByteReader(Sha256.of(ancestry, digest)).u64() | 1;
    return data.begin(Checkpoint.seal(disk, folder, cluster, mark, null, disk::checkStoreFile))
        .folder();
  }

  private static DataFolder empty(Disk disk) {
    if (holdsState(disk)) {
      throw new Refusal(
          Refusal.Reason.CONFLICT,
          disk.root() + " already holds a node's state; move it away first");
    }
    DataFolder data = DataFolder.ofStopped(disk);
    data.clearScratch();
    return data;
  }

  private static DataFolder.Contents open(DataFolder data) {
    try {
      return data.open();
    } catch (MalformedException | UncheckedIOException e) {
      if (!(e instanceof UnwritableException) && data.mend()) {
        return open(data);
      }
      throw new Refusal(
          Refusal.Reason.INVALID, data.disk().root() + " cannot be used: " + e.getMessage());
    }
  }

  private static Checkpoint sound(Path checkpoint) {
    try {
      return Checkpoint.read(checkpoint).verified();
    } catch (MalformedException | UncheckedIOException e) {
      throw new Refusal(
          Refusal.Reason.INVALID, checkpoint + " is not a sound checkpoint: " + e.getMessage());
    }
  }
}
