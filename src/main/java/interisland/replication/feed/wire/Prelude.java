package interisland.replication.feed.wire;

import interisland.base.codec.ByteReader;
import interisland.base.codec.ByteWriter;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The additions of zones that came before a {@link Timeline}'s first run, oldest first and with no
 * gap. Only a converted state has any. Its origin knows them all, and another island only the
 * latest until it has heard from the origin. They are not signed, since they can only make an
 * island keep a zone.
 */
public record Prelude(List<Addition> additions) {
  public static final Prelude NONE = new Prelude(List.of());

  /**
   * One heartbeat that gave out zone numbers.
   *
   * @param check a hash of its zones' apexes and of the check before
   */
  public record Addition(long firstZone, int check) {
    /** Closes an origin's own prelude, so that any later addition is known not to be its. */
    public static Addition end(long nextZone) {
      return new Addition(nextZone, 0);
    }
  }

  /**
   * The first zone number that the two preludes do not share, as far as both reach. If they differ
   * at the first number that both know, they may have parted anywhere before, so the result is 0.
   */
  public long partsAtZone(Prelude other) {
    if (additions.isEmpty() || other.additions.isEmpty()) {
      return Catalog.MAX_NUMBER;
    }
    long from = Math.max(additions.getFirst().firstZone, other.additions.getFirst().firstZone);
    long to = Math.min(additions.getLast().firstZone, other.additions.getLast().firstZone);
    long parted =
        Stream.concat(notIn(other), other.notIn(this))
            .mapToLong(Addition::firstZone)
            .filter(zone -> from <= zone && zone <= to)
            .min()
            .orElse(Catalog.MAX_NUMBER);
    // An origin whose prelude ends before ours begins has forgotten all of ours.
    boolean endsEarlier = to < from && other.additions.getLast().equals(Addition.end(to));
    return parted == from || endsEarlier ? 0 : parted;
  }

  private Stream<Addition> notIn(Prelude other) {
    Set<Addition> theirs = new HashSet<>(other.additions);
    return additions.stream().filter(each -> !theirs.contains(each));
  }

  void write(ByteWriter out) {
    out.varint(additions.size());
    additions.forEach(each -> out.varint(each.firstZone).u32(each.check));
  }

  static Prelude read(ByteReader in) {
    return new Prelude(
        Packing.list(in, Integer.MAX_VALUE, () -> new Addition(in.varint(), in.u32())));
  }
}
