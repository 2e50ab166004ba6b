package interisland.replication.partial.wire;

import interisland.base.codec.ByteReader;
import interisland.base.codec.ByteWriter;
import interisland.base.store.PagedQueue;
import interisland.base.store.Store;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** Stored requests, taken by {@link Turn#level} and then in order. The state loop owns it. */
public final class TurnQueue {
  /** A request, and the number that was queued with it. */
  public record Noted(NameRequest request, long note) {}

  private final Store store;
  private final byte[] prefix;

  /** A level has a queue only while it is in use, since an island may have thousands of these. */
  private final NavigableMap<Integer, PagedQueue> levels = new TreeMap<>();

  private boolean changed;

  public TurnQueue(Store store, String island, PartialTable table) {
    this.store = store;
    prefix = table.key(island).toBytes();
    IntStream.range(0, Turn.LEVELS).forEach(this::level);
    levels.values().removeIf(PagedQueue::isEmpty);
  }

  private PagedQueue level(int level) {
    return levels.computeIfAbsent(
        level, _ -> new PagedQueue(store, new ByteWriter().raw(prefix).u8(level).toBytes()));
  }

  public void add(NameRequest request) {
    changed = true;
    level(request.turn().level()).add(request.toBytes());
  }

  /** Queues a request, with a number for {@link #takeNoted} to give back. */
  public void add(NameRequest request, long note) {
    changed = true;
    byte[] bytes = request.toBytes();
    ByteWriter item = new ByteWriter(bytes.length + ByteWriter.varintBytes(note));
    level(request.turn().level()).add(item.raw(bytes).varint(note).finish());
  }

  /** The level of the next request, or {@link Turn#LEVELS} if there is none. */
  public int nextLevel() {
    for (var level : levels.entrySet()) {
      if (!level.getValue().isEmpty()) {
        return level.getKey();
      }
    }
    return Turn.LEVELS;
  }

  public boolean isEmpty() {
    return nextLevel() == Turn.LEVELS;
  }

  /** Whether the next request belongs to this lane. */
  public boolean hasNext(boolean bulk) {
    int level = nextLevel();
    return level < Turn.LEVELS && bulk == (level >= Turn.BULK);
  }

  public NameRequest take() {
    return takeNoted().request;
  }

  /** The note is 0 if the request was queued with none. */
  public Noted takeNoted() {
    changed = true;
    ByteReader in = new ByteReader(level(nextLevel()).take());
    return new Noted(NameRequest.read(in), in.remaining() == 0 ? 0 : in.varint());
  }

  /** Up to so many of the requests that follow the first few. They stay queued. */
  public List<NameRequest> peek(long first, int limit) {
    List<NameRequest> requests = new ArrayList<>();
    long skipped = first;
    for (PagedQueue level : levels.values()) {
      for (long i = skipped; i < level.size() && requests.size() < limit; i++) {
        requests.add(NameRequest.read(new ByteReader(level.get(i))));
      }
      skipped = Math.max(0, skipped - level.size());
    }
    return requests;
  }

  public long size() {
    long size = 0;
    for (PagedQueue level : levels.values()) {
      size += level.size();
    }
    return size;
  }

  /** Writes what is only in memory. */
  public void flush() {
    if (changed) {
      changed = false;
      for (PagedQueue level : levels.values()) {
        level.flush();
      }
      levels.values().removeIf(PagedQueue::isEmpty);
    }
  }

  public void clear() {
    for (PagedQueue level : levels.values()) {
      level.clear();
    }
  }
}
