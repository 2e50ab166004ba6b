package interisland.replication.feed.state;

import static java.util.Objects.requireNonNull;

import interisland.dns.Name;
import interisland.replication.feed.wire.Cursor;
import interisland.replication.feed.wire.ZoneRows;
import interisland.replication.feed.wire.ZoneRows.Kind;
import interisland.zone.Head;
import java.util.Collections;
import java.util.NavigableMap;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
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

    private Tail withIslands(Consumer<SortedMap<String, Sent>> change) {
      SortedMap<String, Sent> next = new TreeMap<>(islands);
      change.accept(next);
      return new Tail(head, strand, next, taker, breaks, withdrawn);
    }
  }

  private final FeedRow row;
  private final ZoneRows.Table<Tail> tails;
  private final ZoneRows.Marks awaitingHolder;

  public Tails(FeedRow row, ZoneRows rows) {
    this.row = row;
    tails = rows.table(Kind.TAILS, Tail.class, row.tails);
    awaitingHolder = rows.marks(Kind.TAILS_AWAITING_HOLDER, row.tailsAwaitingHolder);
  }

  /** A live view, only for reading. */
  public NavigableMap<Name, Tail> all() {
    return tails.all();
  }

  public @Nullable Tail get(Name apex) {
    return tails.get(apex);
  }

  /** Begins a zone's tail, or makes it longer. */
  public void extend(
      Name apex, Head last, Strand strand, Set<String> islands, @Nullable String taker) {
    Tail old = tails.get(apex);
    Tail tail =
        new Tail(
            last,
            strand,
            old == null ? new TreeMap<>() : old.islands(),
            taker,
            old == null ? new TreeMap<>() : old.breaks(),
            false);
    tails.set(
        apex, tail.withIslands(sent -> islands.forEach(it -> sent.putIfAbsent(it, Sent.UNASKED))));
  }

  /** Call it before the tail is made longer. */
  public void noteBreak(Name apex, String next) {
    Tail old = requireNonNull(tails.get(apex));
    SortedMap<Long, String> breaks = new TreeMap<>(old.breaks);
    breaks.put(old.last(), next);
    tails.set(apex, new Tail(old.head, old.strand, old.islands, old.taker, breaks, old.withdrawn));
  }

  public void noteWithdrawn(Name apex, boolean withdrawn) {
    tails.update(
        apex,
        old ->
            old.withdrawn == withdrawn
                ? old
                : new Tail(old.head, old.strand, old.islands, old.taker, old.breaks, withdrawn));
  }

  /** Takes a later holder's strand for the tail's, if it goes on from that. */
  public void goOnIn(Name apex, Strand later) {
    Tail old = tails.get(apex);
    if (old != null && old.strand().goesOnIn(later.began())) {
      tails.set(apex, new Tail(old.head, later, old.islands, old.taker, old.breaks, old.withdrawn));
    }
  }

  /** After a restore: what was on its way is lost, and so is the holder's last word. */
  public void restored(Name apex) {
    Tail old = requireNonNull(tails.get(apex));
    old.islands.keySet().forEach(island -> endSending(apex, island));
    tails.set(apex, old.withIslands(sent -> sent.replaceAll((_, _) -> Sent.UNASKED)));
    awaitHolder(apex);
  }

  public void awaitHolder(Name apex) {
    awaitingHolder.add(apex);
  }

  /** Whether the zone must first be seen published, as after a restore of this island. */
  public boolean awaitsHolder(Name apex) {
    return awaitingHolder.contains(apex);
  }

  public void holderHeard(Name apex) {
    awaitingHolder.remove(apex);
  }

  /** Null unless the zone has a tail for that island. */
  public @Nullable Sent sent(Name apex, String island) {
    Tail tail = tails.get(apex);
    return tail == null ? null : tail.islands().get(island);
  }

  public void noteSent(Name apex, String island, Sent sent) {
    tails.set(apex, requireNonNull(tails.get(apex)).withIslands(all -> all.put(island, sent)));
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
    Tail tail = tails.get(apex);
    if (tail == null || !tail.islands.containsKey(island)) {
      return false;
    }
    boolean ends = tail.islands.size() == 1;
    tails.set(apex, ends ? null : tail.withIslands(all -> all.remove(island)));
    if (ends) {
      awaitingHolder.remove(apex);
    }
    return ends;
  }
}
