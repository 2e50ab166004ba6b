package interisland.zone.journal;

import static java.util.Objects.requireNonNull;

import interisland.base.health.Refusal;
import interisland.dns.Name;
import interisland.dns.Rr;
import interisland.dns.Serials;
import interisland.zone.Head;
import interisland.zone.NameRoom;
import interisland.zone.Zone;
import interisland.zone.ZoneInfo;
import interisland.zone.ZoneRules;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The one commit path of whole zones, whatever the source of a change. It keeps each zone's head
 * and history. The state loop owns it, and changes are made only while a command is applied.
 */
public interface Ledger {
  /** Room to edit one name of the largest size, which is read three times. */
  long MAX_HELD_BYTES = 4L * ZoneRules.MAX_OWNER_BYTES;

  /** Hears of each change once it is made. */
  interface Listener {
    /** The zone moved on from that head. */
    void committed(Name apex, Head before, Owners owners);

    /** The zone was added, replaced by a full copy, or removed. */
    void replaced(Name apex);
  }

  /** The names that a commit changed. They are read from its history, and only during the call. */
  interface Owners {
    /** All the changed names, or any this many if there are more. */
    Set<Name> upTo(int limit);
  }

  /** A zone that a builder finished, with its digest. */
  record Copy(Zone built, byte[] digest) {
    private static final int CHECK_BYTES = 4;

    /** Reads the whole zone. Any thread may call. */
    public static Copy of(Zone built) {
      return new Copy(built, new Heads().digest(built));
    }

    /** The same records at another serial. It reads none of them. */
    public Copy withSerial(int serial) {
      Rr soa = requireNonNull(built.soa());
      Rr next = Serials.with(soa, serial);
      return new Copy(built.withSoa(next), new Heads().replacing(digest, soa, next));
    }

    /**
     * A zone's head without what its records imply: most of the digest, and the chain of a history
     * that has no transaction yet. Whole hashes would outweigh a small zone.
     */
    public static Head briefHead(Name apex, Head head) {
      boolean implied =
          Arrays.equals(head.chain(), Heads.firstChain(apex, head.epoch(), head.digest()));
      return new Head(
          head.epoch(),
          head.sequence(),
          implied ? new byte[0] : head.chain(),
          Arrays.copyOf(head.digest(), CHECK_BYTES));
    }

    /** The head that a version has as the first of a history in this epoch. */
    public static Head firstHead(Name apex, long epoch, Head version) {
      byte[] digest = version.digest();
      return new Head(epoch, version.sequence(), Heads.firstChain(apex, epoch, digest), digest);
    }

    /** The whole of a head that may be brief. Refuses one that is not this copy's. */
    Head complete(Head head) {
      int stated = head.digest().length;
      if (stated < CHECK_BYTES || !Arrays.equals(Arrays.copyOf(digest, stated), head.digest())) {
        throw new Refusal(
            Refusal.Reason.CONFLICT, "the copy of " + built.apex() + " does not match its digest");
      }
      byte[] chain =
          head.chain().length > 0
              ? head.chain()
              : Heads.firstChain(built.apex(), head.epoch(), digest);
      return new Head(head.epoch(), head.sequence(), chain, digest);
    }
  }

  void listen(Listener listener);

  /**
   * Runs a command whose drafts refuse to read more than {@link #MAX_HELD_BYTES} in all. A {@link
   * Weigher} keeps commands far below that, unless names grow while they wait.
   */
  <T> T bounded(Supplier<T> command);

  /** Starts a history with a zone that a builder finished. Equal zones get equal heads. */
  void create(Zone built, ZoneInfo info, long epoch);

  /** Adds a full copy at its origin's head, whole or brief. Refuses one whose digest differs. */
  void install(Copy copy, ZoneInfo info, Head head);

  default void install(Zone built, ZoneInfo info, Head head) {
    install(Copy.of(built), info, head);
  }

  /** Drops a zone and its history. */
  void remove(Name apex);

  /**
   * Drops a whole zone, and keeps its history for {@link #goOn}. Any other zone at the apex ends
   * that.
   */
  void suspend(Name apex);

  /** The apexes that have a history and no whole zone. */
  List<Name> suspended();

  /** Drops the history of an apex that is {@linkplain #suspended suspended}. */
  void dropSuspended(Name apex);

  /** The head at which an apex's history ends, be it suspended or not, or null if it has none. */
  @Nullable Head end(Name apex);

  /**
   * As {@link #install}, but keeps a history that {@linkplain #end ends} at the same sequence with
   * the same records. Its earlier heads stay as they were, though the copy may be another origin's.
   */
  void goOn(Copy copy, ZoneInfo info, Head head);

  /**
   * Gives a whole zone another origin's head for the same version. Its history goes on, and is
   * renumbered to end at that head.
   */
  void passTo(Name apex, ZoneInfo info, Head head);

  /**
   * Starts changes to a whole zone, and ends any other draft of it. A draft that is not committed
   * or staged leaves no trace.
   */
  Draft draft(Name apex);

  /** As {@link #draft}, with the pieces that are staged. After a restart it applies them anew. */
  Draft resume(Name apex);

  /**
   * The draft for the part of a large transaction with this index. The first part starts afresh.
   * For a later part, the caller must check that the staged pieces are its own.
   */
  default Draft draftForPart(Name apex, int index) {
    return index == 0 ? draft(apex) : resume(apex);
  }

  /**
   * Keeps a draft that has only pieces, in place of any that were staged. Nothing shows them, and
   * they go when any other draft is committed.
   */
  void stage(Draft draft);

  /** Drops the staged pieces, if the zone is here and has any. */
  void unstage(Name apex);

  /** Makes a draft's transactions part of the zone and its history. */
  void commit(Draft draft);

  /** The sequence from which history is unbroken up to the head. */
  long oldestSequence(Name apex);

  /**
   * The transactions that follow a sequence, in order, up to about this {@link Step#weight} but at
   * least one. None if that sequence is the head, or is no longer kept. One that has pieces comes
   * alone.
   */
  List<Step> history(Name apex, long afterSequence, int maxBytes);

  /**
   * One of the {@link Step#pieces} of the transaction with this sequence, or null if it is gone.
   */
  @Nullable Step piece(Name apex, long sequence, int index);

  /** Who made the transaction that led to a sequence, if that was a client of this island. */
  @Nullable Author author(Name apex, long sequence);

  /** The head that the zone had at a sequence from {@link #oldestSequence} on. */
  Head headAt(Name apex, long sequence);

  /** The latest kept sequence whose SOA has this serial. */
  OptionalLong sequenceOf(Name apex, int serial);

  /** The size of the history that follows a sequence, as {@link #history} counts it. */
  long historyBytes(Name apex, long afterSequence);

  /** Allows the history up to a sequence to go. A recent part stays anyway, for IXFR. */
  void release(Name apex, long throughSequence);

  /**
   * What drafts keep to. All gateways must refuse the same transactions, so it is replicated, and
   * suits the smallest of them. Any thread may call.
   */
  NameRoom nameRoom();

  void setNameRoom(NameRoom room);
}
