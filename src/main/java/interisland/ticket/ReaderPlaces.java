package interisland.ticket;

import interisland.base.codec.ByteReader;
import interisland.base.codec.ByteWriter;
import interisland.base.store.Store;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;

/**
 * Where readers can be, in an inbox that was numbered anew after a restore: within a reader's last
 * page, or at the end of any page. Another seq may be from before the restore. The state loop owns
 * it.
 */
final class ReaderPlaces {
  /** With more readers, the one that has been idle longest is forgotten, and will be sent back. */
  private static final int MAX_READERS = 64;

  /** A reader sent one seq, and was given the answers up to another. */
  private record Span(long after, long through) {
    boolean has(long seq) {
      return after <= seq && seq <= through;
    }
  }

  private final Store store;

  ReaderPlaces(Store store) {
    this.store = store;
  }

  /** Starts with no readers, as the inbox's new answers get their numbers. */
  void begin(byte[] inbox) {
    forget(inbox);
    store.put(key(inbox), new byte[0]);
  }

  boolean areKept(byte[] inbox) {
    return store.get(key(inbox)) != null;
  }

  void forget(byte[] inbox) {
    if (areKept(inbox)) {
      store.delete(key(inbox));
      store.deletePrefix(ends(inbox).toBytes());
    }
  }

  boolean hasReaderAt(byte[] inbox, long seq) {
    return spans(inbox).stream().anyMatch(span -> span.has(seq))
        || store.get(ends(inbox).u64(seq).toBytes()) != null;
  }

  /** Whether {@link #note} would change anything. */
  boolean isNews(byte[] inbox, long after, long through) {
    List<Span> spans = spans(inbox);
    return !moved(spans, after, through).equals(spans);
  }

  void note(byte[] inbox, long after, long through) {
    if (areKept(inbox)) {
      ByteWriter row = new ByteWriter();
      moved(spans(inbox), after, through)
          .forEach(span -> row.varint(span.after).varint(span.through));
      store.put(key(inbox), row.toBytes());
      // A page may be cut short after it is noted, and only the next call shows where.
      store.put(ends(inbox).u64(after).toBytes(), new byte[0]);
      store.put(ends(inbox).u64(through).toBytes(), new byte[0]);
    }
  }

  /** The page is that of a reader who has finished its last, or else repeats it, or else is new. */
  private static List<Span> moved(List<Span> spans, long after, long through) {
    Optional<Span> last =
        spans.stream()
            .filter(span -> span.through == after)
            .min(Comparator.comparingLong(Span::after))
            .or(
                () ->
                    spans.stream()
                        .filter(span -> span.has(after))
                        .max(Comparator.comparingLong(Span::after)));
    Span next = new Span(after, Math.max(through, last.map(Span::through).orElse(through)));
    if (last.equals(Optional.of(next))) {
      return spans;
    }
    List<Span> moved = new ArrayList<>(spans);
    last.ifPresent(moved::remove);
    moved.add(next);
    return moved.subList(Math.max(0, moved.size() - MAX_READERS), moved.size());
  }

  private List<Span> spans(byte[] inbox) {
    List<Span> spans = new ArrayList<>();
    ByteReader in = new ByteReader(Objects.requireNonNullElse(store.get(key(inbox)), new byte[0]));
    while (in.remaining() > 0) {
      spans.add(new Span(in.varint(), in.varint()));
    }
    return spans;
  }

  private static ByteWriter ends(byte[] inbox) {
    return TicketTable.PAGE_ENDS.key().sized(inbox);
  }

  private static byte[] key(byte[] inbox) {
    return TicketTable.READERS.key().raw(inbox).toBytes();
  }
}
