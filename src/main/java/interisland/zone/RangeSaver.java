package interisland.zone;

import interisland.base.codec.ByteWriter;
import interisland.base.codec.MalformedException;
import interisland.zone.ZoneRanges.Piece;
import interisland.zone.ZoneRanges.Range;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Writes one version of a large zone as {@link ZoneRanges}. Whatever it cannot build on, such as a
 * range whose files are gone, it writes anew.
 */
final class RangeSaver {
  /** A zone is cut into about this many ranges, unless they would be smaller than the least. */
  private static final int RANGES = 32;

  private static final long LEAST_RANGE_BYTES = 4 << 20;

  /**
   * Ranges are renewed, the most outdated first, while the changes that a load must apply pass this
   * share of the zone. A smaller share makes a load quicker, and an edit dearer.
   */
  private static final int BACKLOG_DIVISOR = 4;

  /**
   * A range is renewed at once if this share of its slots, or about half its names, has changed.
   */
  private static final int CHANGED_SLOTS_DIVISOR = 3;

  /** A file of changes below this share of the zone goes into the next, so that files stay few. */
  private static final int SMALL_FILE_DIVISOR = 128;

  private static final int FRAME_BYTES = 64 << 10;

  /** What becomes of one range. Without changed slots for each shard, it is renewed. */
  private static final class Plan {
    final Range old;
    final List<Shard> shards;
    final List<BitSet> changed = new ArrayList<>();
    final List<Piece> pieces;

    /** The frames of its last piece, if that is to be written again. */
    final List<byte[]> carried = new ArrayList<>();

    Plan(Range old, List<Shard> shards) {
      this.old = old;
      this.shards = shards;
      pieces = new ArrayList<>(old.pieces());
    }

    boolean isKept() {
      return changed.size() == shards.size();
    }

    boolean hasChanges() {
      return isKept() && changed.stream().anyMatch(slots -> !slots.isEmpty());
    }
  }

  private final HeldShards table;
  private final byte[] description;
  private final Path main;
  private final long rangeBytes;
  private final ByteWriter frame = new ByteWriter();

  private RangeSaver(HeldShards table, byte[] description, Path main) {
    this.table = table;
    this.description = description;
    this.main = main;
    rangeBytes = Math.max(LEAST_RANGE_BYTES, memory(table.shards) / RANGES);
  }

  /** Writes files beside the main one, or links them from the previous checkpoint's folder. */
  static ZoneRanges save(HeldShards table, byte[] description, Path main, @Nullable Path previous)
      throws IOException {
    TableFiles.Saved last = table.files.begin(table.version);
    boolean heavy = table.shards.stream().anyMatch(Shard::isHeavy);
    RangeSaver saver = new RangeSaver(table, description, main);
    ZoneRanges saved =
        last == null || previous == null
            ? new ZoneRanges(saver.renew(table.shards), heavy)
            : saver.follow(last, previous, heavy);
    table.files.saved(table.version, saved);
    return saved;
  }

  private ZoneRanges follow(TableFiles.Saved last, Path previous, boolean heavy)
      throws IOException {
    Set<OwnFile> linked = new HashSet<>();
    for (OwnFile file : last.ranges().files()) {
      if (file.link(main, previous)) {
        linked.add(file);
      }
    }
    List<Plan> plans = plans(last.ranges().ranges());
    long backlog = plans.stream().mapToLong(plan -> plan.old.backlog()).sum();
    long bytes = plans.stream().mapToLong(plan -> plan.old.bytes()).sum();
    for (Plan plan : mostOutdatedFirst(plans)) {
      if (backlog <= bytes / BACKLOG_DIVISOR && plan.old.files().allMatch(linked::contains)) {
        findChanges(plan, last.version());
      }
      backlog -= plan.isKept() ? 0 : plan.old.backlog();
    }
    if (plans.stream().anyMatch(Plan::hasChanges)) {
      carrySmallFiles(plans, bytes / SMALL_FILE_DIVISOR);
      writeChanges(plans.stream().filter(Plan::isKept).toList());
    }
    plans.stream().filter(Plan::isKept).forEach(plan -> plan.shards.forEach(table::release));
    List<Range> ranges = new ArrayList<>();
    for (Plan plan : plans) {
      ranges.addAll(
          plan.isKept() ? List.of(plan.old.with(List.copyOf(plan.pieces))) : renew(plan.shards));
    }
    boolean keepsHeavy = last.ranges().heavy() && plans.stream().anyMatch(Plan::isKept);
    ZoneRanges saved = new ZoneRanges(ranges, heavy || keepsHeavy);
    saved.files().forEach(linked::remove);
    for (OwnFile unused : linked) {
      Files.delete(main.resolveSibling(unused.name()));
    }
    return saved;
  }

  /** A shard only ever splits, so each lies in one range. */
  private List<Plan> plans(List<Range> ranges) {
    List<Plan> plans = new ArrayList<>();
    int end = table.shards.size();
    for (Range range : ranges.reversed()) {
      int first = end - 1;
      while (table.shards.get(first).firstPlace() != range.from()) {
        first--;
      }
      plans.addFirst(new Plan(range, table.shards.subList(first, end)));
      end = first;
    }
    return plans;
  }

  private static List<Plan> mostOutdatedFirst(List<Plan> plans) {
    return plans.stream()
        .sorted(Comparator.comparingDouble(plan -> -(double) plan.old.backlog() / plan.old.bytes()))
        .toList();
  }

  /** Gives up on a range of which much has changed, or that has forgotten what. */
  private void findChanges(Plan plan, long earlier) {
    long room = plan.shards.stream().mapToLong(Shard::slots).sum() / CHANGED_SLOTS_DIVISOR;
    for (Shard shard : plan.shards) {
      BitSet slots = PackedChanges.between(shard, earlier, table.version);
      if (slots == null || (room -= slots.cardinality()) < 0) {
        plan.changed.clear();
        return;
      }
      plan.changed.add(slots);
    }
  }

  private void carrySmallFiles(List<Plan> plans, long smallBytes) throws IOException {
    for (Plan plan : plans) {
      if (plan.isKept()
          && !plan.pieces.isEmpty()
          && Files.size(main.resolveSibling(plan.pieces.getLast().file().name())) < smallBytes) {
        try {
          RangeLoader.forEachFrame(
              plan.pieces.removeLast(),
              main,
              (bytes, length) -> plan.carried.add(Arrays.copyOf(bytes, length)));
        } catch (MalformedException _) {
          plan.changed.clear();
        }
      }
    }
  }

  private void writeChanges(List<Plan> kept) throws IOException {
    List<ZoneFrames.Place> places = new ArrayList<>();
    OwnFile file =
        OwnFile.write(
            ZoneFileKind.CHANGES,
            main,
            0,
            description,
            out -> {
              for (Plan plan : kept) {
                places.add(out.place());
                writePiece(plan, out);
              }
              places.add(out.place());
            });
    for (int i = 0; i < kept.size(); i++) {
      long bytes = places.get(i + 1).offset() - places.get(i).offset();
      if (bytes > 0) {
        kept.get(i).pieces.add(new Piece(file, places.get(i), bytes));
      }
    }
  }

  private void writePiece(Plan plan, ZoneFrames.Writer out) throws IOException {
    for (byte[] entries : plan.carried) {
      frame.raw(entries);
      flush(FRAME_BYTES, out);
    }
    for (int i = 0; i < plan.shards.size(); i++) {
      BitSet slots = plan.changed.get(i);
      for (int slot = slots.nextSetBit(0); slot >= 0; slot = slots.nextSetBit(slot + 1)) {
        plan.shards.get(i).writeEntry(slot, table.version, frame);
        flush(FRAME_BYTES, out);
      }
    }
    flush(1, out);
  }

  private void flush(int leastBytes, ZoneFrames.Writer out) throws IOException {
    if (frame.size() >= leastBytes) {
      out.write(ByteBuffer.wrap(frame.array(), 0, frame.size()));
      frame.clear();
    }
  }

  /** Writes the shards as new bases: one, or several if they have outgrown a range. */
  private List<Range> renew(List<Shard> shards) throws IOException {
    long share = memory(shards) / Math.max(1, memory(shards) / rangeBytes);
    List<Range> ranges = new ArrayList<>();
    for (int first = 0, end = 0; first < shards.size(); first = end) {
      for (long bytes = 0; end < shards.size() && bytes < share; end++) {
        bytes += shards.get(end).capacity();
      }
      ranges.add(writeBase(shards.subList(first, end)));
    }
    return ranges;
  }

  private Range writeBase(List<Shard> shards) throws IOException {
    long[] memory = {0};
    OwnFile base =
        OwnFile.write(
            ZoneFileKind.RANGE,
            main,
            shards.size(),
            description,
            out -> memory[0] = table.writeAndRelease(shards, out));
    long bytes = Files.size(main.resolveSibling(base.name()));
    return new Range(shards.getFirst().firstPlace(), base, bytes, memory[0], List.of());
  }

  private static long memory(List<Shard> shards) {
    return shards.stream().mapToLong(Shard::capacity).sum();
  }
}
