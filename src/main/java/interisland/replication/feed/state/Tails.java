package interisland.replication.feed.state;

import static java.util.Objects.requireNonNull;

import interisland.dns.Name;
import interisland.replication.feed.wire.Cursor;
import interisland.zone.Head;
import java.util.Collections;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** The islands that lacked transactions of an own zone when it left the list. */
public final class Tails {
  /** What an island has been sent: all up to a sequence, and so many pieces of the next. */
  public record Sent(long sequence, int pieces) {
    public static final Sent UNASKED = new Sent(Cursor.NONE, 0);
  }

  /**
   * The head at which a zone left, and the islands that may still ask.
   *
   * @param taker the island that it moved to, if it moved
   * @param breaks the sequences at which it moved away before, each with the island that has the
   *     next transactions
   * @param withdrawn whether the zone has been hidden or removed, and has not gone on since
   */
  public record Tail(
      Head head,
      Strand strand,
      SortedMap<String, Sent> islands,
      @Nullable String taker,
      SortedMap<Long, String> breaks,
      boolean withdrawn) {
    public long last() {
      return head.sequence();
    }
  }

  private final FeedRow row;

  public Tails(FeedRow row) {
    this.row = row;
  }

  /** A live view, only for reading. */
  public SortedMap<Name, Tail> all() {
    return Collections.unmodifiableSortedMap(row.tails);
  }

  /** Begins a zone's tail, or makes it longer. */
  public void extend(
      Name apex, Head last, Strand strand, Set<String> islands, @Nullable String taker) {
    Tail old = row.tails.get(apex);
    Tail tail =
        new Tail(
            last,
            strand,
            old == null ? new TreeMap<>() : old.islands(),
            taker,
            old == null ? new TreeMap<>() : old.breaks(),
            false);
    islands.forEach(island -> tail.islands().putIfAbsent(island, Sent.UNASKED));
    row.tails.put(apex, tail);
  }

  /** Call it before the tail is made longer. */
  public void noteBreak(Name apex, String next) {
    Tail tail = requireNonNull(row.tails.get(apex));
    tail.breaks().put(tail.last(), next);
  }

  public void noteWithdrawn(Name apex, boolean withdrawn) {
    Tail old = requireNonNull(row.tails.get(apex));
    row.tails.put(
        apex,
        new Tail(old.head(), old.strand(), old.islands(), old.taker(), old.breaks(), withdrawn));
  }

  /** Takes a later holder's strand for the tail's, if it goes on from that. */
  public void goOnIn(Name apex, Strand later) {
    Tail old = row.tails.get(apex);
    if (old != null && old.strand().goesOnIn(later.began())) {
      row.tails.put(
          apex,
          new Tail(old.head(), later, old.islands(), old.taker(), old.breaks(), old.withdrawn()));
    }
  }

  /** After a restore: what was on its way is lost, and so is the holder's last word. */
  public void restored(Name apex) {
    SortedMap<String, Sent> islands = requireNonNull(row.tails.get(apex)).islands();
    islands.keySet().forEach(island -> endSending(apex, island));
    islands.replaceAll((_, _) -> Sent.UNASKED);
    awaitHolder(apex);
  }

  public void awaitHolder(Name apex) {
    row.tailsAwaitingHolder.add(apex);
  }

  /** Whether the zone must first be seen published, as after a restore of this island. */
  public boolean awaitsHolder(Name apex) {
    return row.tailsAwaitingHolder.contains(apex);
  }

  public void holderHeard(Name apex) {
    row.tailsAwaitingHolder.remove(apex);
  }

  /** Null unless the zone has a tail for that island. */
  public @Nullable Sent sent(Name apex, String island) {
    Tail tail = row.tails.get(apex);
    return tail == null ? null : tail.islands().get(island);
  }

  public void noteSent(Name apex, String island, Sent sent) {
    requireNonNull(row.tails.get(apex)).islands().put(island, sent);
  }

  /** By island, the tails that are being sent. It is a live view, only for reading. */
  public SortedMap<String, SortedSet<Name>> due() {
    return Collections.unmodifiableSortedMap(row.tailsDue);
  }

  /** Returns false if the tail is being sent already. */
  public boolean beginSending(Name apex, String island) {
    return row.tailsDue.computeIfAbsent(island, _ -> new TreeSet<>()).add(apex);
  }

  public void endSending(Name apex, String island) {
    SortedSet<Name> due = row.tailsDue.get(island);
    if (due != null && due.remove(apex) && due.isEmpty()) {
      row.tailsDue.remove(island);
    }
  }

  /** Takes an island off a tail, and returns whether that has ended the tail. */
  public boolean remove(Name apex, String island) {
    endSending(apex, island);
    Tail tail = row.tails.get(apex);
    boolean ends =
        tail != null && tail.islands().remove(island) != null && tail.islands().isEmpty();
    if (ends) {
      row.tails.remove(apex);
      row.tailsAwaitingHolder.remove(apex);
    }
    return ends;
  }
}
