package interisland.cluster.member;

import interisland.base.codec.MalformedException;
import interisland.base.health.Refusal;
import interisland.base.store.DamagedException;
import interisland.base.store.Disk;
import interisland.base.store.Folders;
import interisland.base.store.Page;
import interisland.base.store.Store;
import interisland.base.store.UnwritableException;
import interisland.cluster.apply.ReplicatedState;
import interisland.cluster.apply.SwappableStore;
import interisland.cluster.folder.Checkpoint;
import interisland.cluster.folder.DataFolder;
import interisland.cluster.folder.Manifest;
import interisland.cluster.log.LogRecord;
import interisland.cluster.log.LogStore;
import interisland.cluster.log.Mark;
import interisland.cluster.log.Operation;
import interisland.cluster.log.ReplicatedMachine;
import interisland.cluster.log.Tally;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Replays a stopped node's whole log, committed or not, into a checkpoint for {@link
 * Founding#refound}. Of a damaged folder it takes all that can be read, if that makes a state.
 */
public final class Salvage {
  /** The part of the one who knows what the state means. */
  public interface Owner {
    /**
     * Copies the rows of a store that has a damaged table. It may do without some, and otherwise
     * lets the {@link DamagedException} through.
     *
     * @param checkpoint has the machine's files, which are sound
     */
    default void rescue(Path checkpoint, Store damaged, Store fresh) {
      Page.copy(damaged, new byte[0], new byte[] {-1}, fresh);
    }

    /** The checkpoint in scratch that an earlier program wrote at the log's switch, if any. */
    default @Nullable Path switched() {
      return null;
    }

    /** Changes the machine once it has the whole log. */
    default void amend() {}

    /** Hears of each entry that fails, or that an operator has ordered skipped. */
    default void skipped(long position) {}

    /** The log is damaged, and so may end early. */
    default void logDamaged() {}
  }

  private final DataFolder data;
  private final Disk disk;
  private final Owner owner;

  /** Whether the log is what could be gathered of a damaged one. */
  private boolean inPieces;

  /** The entries that were the first to be written after writes that are lost. */
  private final Set<Long> afterGaps = new TreeSet<>();

  private Salvage(Disk disk, Owner owner) {
    this.disk = disk;
    this.owner = owner;
    data = DataFolder.ofStopped(disk);
  }

  /** The result lies inside the node's folder, until the node next starts. */
  public static Path of(Disk disk, Function<Store, ReplicatedMachine> machine, Owner owner) {
    return new Salvage(disk, owner).run(machine);
  }

  /** The format of the checkpoint from which a salvage would start. */
  public static int format(Disk disk) {
    DataFolder data = DataFolder.ofStopped(disk);
    data.checkWritable();
    return usable(disk.root(), () -> data.standIn().orElseGet(data::newestByEitherManifest))
        .format();
  }

  /**
   * A checkpoint, such as a backup's, or else what can be read of it. An earlier version may have
   * listed a damaged table under a good checksum.
   */
  public static Path readable(Disk disk, Path checkpoint, Owner owner) {
    Salvage salvage = new Salvage(disk, owner);
    salvage.data.clearScratchBut(checkpoint);
    return usable(checkpoint, () -> salvage.readable(Checkpoint.read(checkpoint))).folder();
  }

  private Path run(Function<Store, ReplicatedMachine> machine) {
    // Otherwise a wrong owner would pass for damage.
    data.checkWritable();
    Path switched = owner.switched();
    if (switched == null) {
      data.clearScratch();
    } else {
      data.clearScratchBut(switched);
    }
    try (SwappableStore store = new SwappableStore()) {
      ReplicatedState state = new ReplicatedState(data, store, machine.apply(store));
      Checkpoint checkpoint = usable(disk.root(), () -> data.standIn().orElseGet(this::newest));
      Checkpoint start = switched == null ? checkpoint : Checkpoint.read(switched);
      state.restore(start);
      try (LogStore log = log(checkpoint)) {
        replay(log, start, state);
      }
      if (!state.hasSwitched()) {
        owner.amend();
      }
      return state.beginCheckpoint(data.newScratch("salvaged"), null, false).get().folder();
    }
  }

  private static Checkpoint usable(Path place, Supplier<Checkpoint> reader) {
    try {
      return reader.get();
    } catch (MalformedException | UncheckedIOException e) {
      throw Refusal.invalid(place + " cannot be used: " + e.getMessage());
    }
  }

  private Checkpoint newest() {
    Checkpoint found = data.newestByEitherManifest();
    return found.isSound(disk)
        ? found
        : readable(data.twins().mendedCopy(found, data.newScratch("mended")));
  }

  private Checkpoint readable(Checkpoint found) {
    return found.isSound(disk) ? found : rescued(found.verifiedApartFromTables());
  }

  private Checkpoint rescued(Checkpoint from) {
    Path folder = data.newScratch("rescued");
    Path working = data.newScratch("state");
    try (Store damaged = disk.openRemains(from.store());
        Store fresh = disk.openCopy(null, working)) {
      owner.rescue(from.folder(), damaged, fresh);
      fresh.saveTo(folder.resolve(Checkpoint.STORE));
    }
    Folders.delete(working);
    Folders.list(from.folder()).stream()
        .filter(file -> !file.equals(from.store()))
        .forEach(file -> Folders.copy(file, folder.resolve(file.getFileName())));
    Manifest old = from.manifest();
    return Checkpoint.seal(disk, folder, old.cluster(), old.mark(), null, disk::checkStoreFile);
  }

  private LogStore log(Checkpoint checkpoint) {
    Path working = data.newScratch("log");
    try {
      return data.openApart(checkpoint, working).log();
    } catch (UnwritableException e) {
      throw e;
    } catch (MalformedException | UncheckedIOException _) {
      owner.logDamaged();
      inPieces = true;
    }
    return data.remainsOfLog(checkpoint.position(), afterGaps::add);
  }

  private void replay(LogStore log, Checkpoint checkpoint, ReplicatedState state) {
    Map<Long, Tally> tallies = tallies(log, state.mark());
    Set<Long> failed = givenUp(log, tallies);
    for (LogRecord entry;
        !state.hasSwitched() && (entry = following(log, state.mark())) != null; ) {
      try {
        var _ =
            failed.contains(entry.position())
                ? state.skip(
                    entry,
                    entry.position(),
                    tallies.getOrDefault(entry.position(), Tally.NONE).mayHaveApplied())
                : state.apply(entry);
      } catch (RuntimeException | StackOverflowError e) {
        if (e instanceof UncheckedIOException || !failed.add(entry.position())) {
          throw e;
        }
        state.restore(checkpoint);
      }
    }
    failed.stream()
        .filter(each -> each > checkpoint.position() && each <= state.mark().position())
        .forEach(owner::skipped);
  }

  private Map<Long, Tally> tallies(LogStore log, Mark from) {
    Map<Long, Tally> tallies = new HashMap<>();
    Mark mark = from;
    for (LogRecord entry; (entry = following(log, mark)) != null; ) {
      if (Operation.decode(entry.operation()) instanceof Operation.Verdict verdict) {
        Tally before = tallies.getOrDefault(verdict.position(), Tally.NONE);
        tallies.put(verdict.position(), before.after(verdict));
      }
      mark = new Mark(entry.position(), entry.term(), mark.voters());
    }
    return tallies;
  }

  /** The entries that the island skipped, and the operator's choices unless they were overruled. */
  private static Set<Long> givenUp(LogStore log, Map<Long, Tally> tallies) {
    Set<Long> givenUp = new TreeSet<>(orderedSkips(log));
    tallies.forEach(
        (position, tally) -> {
          switch (tally.ruling()) {
            case SKIP -> givenUp.add(position);
            case APPLY -> givenUp.remove(position);
            case WAIT -> {}
          }
        });
    return givenUp;
  }

  /** An order ends once the node has passed its entry. */
  private static List<Long> orderedSkips(LogStore log) {
    try {
      return log.storedSkips().stream().filter(entry -> entry > log.onceApplied()).toList();
    } catch (UncheckedIOException _) {
      return List.of();
    }
  }

  /**
   * A damaged log may have lost the writes that replaced an earlier leader's entries. Then the term
   * falls, or rises where it should not.
   */
  private @Nullable LogRecord following(LogStore log, Mark mark) {
    try {
      LogRecord entry = log.entry(mark.position() + 1);
      return entry == null
              || entry.term() < mark.term()
              || (inPieces && entry.term() > mark.term() && !beginsTermAfter(entry, mark))
          ? null
          : entry;
    } catch (UncheckedIOException _) {
      owner.logDamaged();
      return null;
    }
  }

  /** A lone voter's entries are never replaced, so lost writes cast no doubt on its next term. */
  private boolean beginsTermAfter(LogRecord entry, Mark mark) {
    return Operation.decode(entry.operation()) instanceof Operation.NewTerm
        && (mark.voters().size() == 1 || !afterGaps.contains(entry.position()));
  }
}
