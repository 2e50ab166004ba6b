package interisland.zone;

import interisland.base.time.Loop;
import interisland.dns.Name;
import interisland.dns.Rr;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Makes the next {@link Zones}. The state loop owns it. A change costs in proportion to itself, and
 * readers of earlier snapshots never see it. Records of whole zones change only through the ledger.
 */
public interface ZoneEditor {
  /** The most that {@link #takeChanges} gives. */
  int MAX_CHANGE_BYTES = 3 << 20;

  /** Saved zones that no snapshot shows yet, which makes changing them cheaper. */
  interface Draft {
    /** As {@link ZoneEditor#redo}, but the work may go on after the call, and keep the array. */
    void redo(byte[] changes);

    /** Whether the files are still being read. Changes may be given meanwhile. */
    boolean isLoading();

    /** Waits for the load and for that work, and throws if either has failed. */
    void finish();

    /** Replaces everything in the editor with these zones. The draft must not be used again. */
    void adopt();
  }

  /** A whole zone under construction, which nothing sees until it is installed. Any one thread. */
  interface Builder {
    /** Adds a record, the SOA included, in any order. A repeat is ignored. */
    void add(Rr record);

    /**
     * Checks the zone's rules, throwing a refusal that names the owner, and returns its contents.
     */
    Zone finish();

    /** Finishes the zone, and shows the records to a reader, which may go on on another thread. */
    default Zone finish(Consumer<Zone> reader) {
      Zone zone = finish();
      reader.accept(zone);
      return zone;
    }
  }

  /** From now on, a read or a change from outside this loop throws, and changes nothing. */
  void confineTo(Loop owner);

  /** Everything changed so far. It is cheap, and the same object until something changes. */
  Zones snapshot();

  Builder newBuilder(Name apex);

  /** Adds a zone that a builder finished, replacing any with its apex. */
  void install(Zone built, ZoneInfo info, Head head);

  /** Opens the next version of a zone, and closes any other. Null unless the zone is held whole. */
  @Nullable Revision revise(Name apex);

  /** As {@link #revise}, for a partial replica that has an SOA. */
  Revision revisePartial(Name apex);

  /** Closes an open revision, and keeps its changes. */
  void commit(Revision revision, Rr soa, Head head);

  /** Adds a partial replica that holds no names, replacing any zone with its apex. */
  void installPartial(Name apex, ZoneInfo info, Head head);

  void remove(Name apex);

  /**
   * If the apex has a partial replica that shows names, makes that its {@linkplain Zones#former
   * former} zone, and leaves an empty one in its place. A former zone goes as soon as its apex
   * shows another version, so that no serial goes back.
   */
  void makeFormer(Name apex);

  /** Drops a name from a former zone, which goes with its last. */
  void dropFormer(Name apex, Name name);

  void removeFormer(Name apex);

  /** Replaces all that a name owns in a whole zone, the SOA aside, with these sorted records. */
  void put(Name apex, Name owner, List<Rr> records);

  /** Holds a name in a partial replica, or with null drops it. */
  void hold(Name apex, Name name, @Nullable Verdict verdict);

  void advance(Name apex, Rr soa, Head head);

  /** Sets a zone's info, but for all that makes it {@linkplain ZoneInfo#withheld withheld}. */
  void setInfo(Name apex, ZoneInfo info);

  /** Sets or ends one reason why a zone is behind. It is shown once none is left. */
  void withhold(Name apex, Behind reason, boolean holds);

  void bar(Name apex, boolean barred);

  void setUnsound(Name apex, boolean unsound);

  /**
   * The listener hears the apex of each zone that changed, by the time of the next snapshot, unless
   * the zone is shown and has only had revisions committed.
   */
  void onChange(Consumer<Name> listener);

  /** Null ends the claim at that suffix. */
  void setClaim(Name suffix, @Nullable Claim claim);

  void setCaveat(Caveat caveat, boolean stands);

  void setConfirmedAt(String origin, long time);

  /**
   * Does a little of the work of giving back memory after a burst of changes. No snapshot's
   * contents change, but a revision may be closed. Call it ten times a second.
   */
  void tidy();

  /** The size of all the entries that edits have written. It differs from node to node. */
  long editedBytes();

  /** About the size of what has changed since the last {@link #takeChanges} or {@link #load}. */
  long changedBytes();

  /**
   * Gives the changes that {@link #changedBytes} counts, or null if they are too large, and starts
   * again.
   */
  byte @Nullable [] takeChanges();

  /** Makes another editor's changes, which began from the same zones. They are not noted again. */
  void redo(byte[] changes);

  /**
   * Captures the present state quickly. The task, on any thread, writes it durably to a new file,
   * and large zones to files beside it. It can be run once.
   *
   * @param previous the folder of an earlier save, to which large zones are linked, with a delta if
   *     they have changed
   */
  Runnable save(Path file, @Nullable Path previous);

  /**
   * Captures the present state quickly. The supplier, on any thread, hashes a bounded part of it
   * that depends on the turn. A series of turns covers it all.
   */
  LongSupplier digest(long turn);

  /** A save that shares nothing. */
  default Runnable save(Path file) {
    return save(file, null);
  }

  /**
   * Reads a saved state, and leaves the editor as it is. Damage throws {@link
   * interisland.base.codec.MalformedException}.
   */
  Draft draft(Path file);

  /** Replaces everything with a saved state. */
  default void load(Path file) {
    draft(file).adopt();
  }
}
