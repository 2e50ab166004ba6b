package interisland.dtn.link.frame;

import static java.util.Objects.requireNonNull;

import interisland.base.codec.Atom;
import interisland.base.codec.ByteReader;
import interisland.base.codec.ByteWriter;
import interisland.base.codec.MalformedException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/** A set of non-negative numbers, kept as runs. One thread at a time may use it. */
public final class Ranges implements Atom {
  /** The numbers from {@code from} up to, and not including, {@code to}. */
  public record Run(long from, long to) {}

  /** Far above any count of packets, and low enough that sums cannot overflow. */
  public static final long LIMIT = 1L << 48;

  private final NavigableMap<Long, Long> runs = new TreeMap<>();
  private long size;

  /** Reads a number that is below the {@link #LIMIT}. */
  public static long number(ByteReader in) {
    long value = in.varint();
    if (value < 0 || value >= LIMIT) {
      throw new MalformedException("a sequence number is out of range");
    }
    return value;
  }

  static Ranges fromStored(Object bytes) {
    return read((byte[]) bytes);
  }

  @Override
  public Object stored() {
    return toBytes();
  }

  public static Ranges read(byte[] bytes) {
    Ranges ranges = new Ranges();
    ByteReader in = new ByteReader(bytes);
    for (long end = 0; in.remaining() > 0; ) {
      long from = end + number(in);
      end = from + number(in);
      ranges.add(from, end);
    }
    return ranges;
  }

  /** For each run, its distance from the last and its length. */
  public byte[] toBytes() {
    return toBytes(Integer.MAX_VALUE);
  }

  /** As many of the lowest runs as fit. */
  public byte[] toBytes(int maxBytes) {
    ByteWriter out = new ByteWriter(2 * Long.BYTES);
    long end = 0;
    for (var run : runs.entrySet()) {
      int before = out.size();
      out.varint(run.getKey() - end).varint(run.getValue() - run.getKey());
      if (out.size() > maxBytes) {
        return Arrays.copyOf(out.toBytes(), before);
      }
      end = run.getValue();
    }
    return out.toBytes();
  }

  public void add(long number) {
    add(number, number + 1);
  }

  public void add(long from, long to) {
    if (from >= to) {
      return;
    }
    remove(from, to);
    size += to - from;
    var before = runs.lowerEntry(from);
    Long after = runs.remove(to);
    runs.put(
        before != null && before.getValue() == from ? before.getKey() : from,
        after == null ? to : after);
  }

  /** Takes numbers out, and returns the runs of those that were there. */
  public List<Run> remove(long from, long to) {
    List<Run> removed = within(from, to);
    for (Run gone : removed) {
      var whole = requireNonNull(runs.floorEntry(gone.from()));
      runs.remove(whole.getKey());
      if (whole.getKey() < gone.from()) {
        runs.put(whole.getKey(), gone.from());
      }
      if (gone.to() < whole.getValue()) {
        runs.put(gone.to(), whole.getValue());
      }
      size -= gone.to() - gone.from();
    }
    return removed;
  }

  /** The runs, cut to these bounds. */
  public List<Run> within(long from, long to) {
    List<Run> found = new ArrayList<>();
    if (from < to && size > 0) {
      Long start = runs.floorKey(from);
      for (var run : runs.subMap(start == null ? from : start, to).entrySet()) {
        if (run.getValue() > from) {
          found.add(new Run(Math.max(from, run.getKey()), Math.min(to, run.getValue())));
        }
      }
    }
    return found;
  }

  /** How many of the numbers lie in this stretch. */
  public long count(long from, long to) {
    return within(from, to).stream().mapToLong(run -> run.to() - run.from()).sum();
  }

  public List<Run> runs() {
    return within(0, Long.MAX_VALUE);
  }

  public boolean contains(long number) {
    return firstAbsent(number) > number;
  }

  /** The lowest number, from this one on, that is not in the set. */
  public long firstAbsent(long from) {
    var run = runs.floorEntry(from);
    return run == null ? from : Math.max(from, run.getValue());
  }

  /** The lowest number, or {@link #LIMIT} if there is none. */
  public long first() {
    return runs.isEmpty() ? LIMIT : runs.firstKey();
  }

  /** The lowest number from this one on, or {@link #LIMIT} if there is none. */
  public long firstFrom(long from) {
    Long next = runs.higherKey(from);
    return contains(from) ? from : next == null ? LIMIT : next;
  }

  /** One past the highest number, or 0 if there is none. */
  public long end() {
    var last = runs.lastEntry();
    return last == null ? 0 : last.getValue();
  }

  /** Where the highest runs begin, given how many of them. */
  public long startOfLast(int count) {
    return runs.descendingKeySet().stream().limit(count).reduce((a, b) -> b).orElse(LIMIT);
  }

  public int runCount() {
    return runs.size();
  }

  public long size() {
    return size;
  }

  public boolean isEmpty() {
    return size == 0;
  }
}
