package interisland.replication.feed.registry;

import com.fasterxml.jackson.annotation.JsonFormat;
import interisland.dns.Name;
import interisland.replication.feed.state.Strand;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The followers of the zones in a deed's {@link Papers}. Each is named once, and takes a bit in
 * each zone.
 */
public record FollowerTable(List<String> islands, List<Row> zones) {
  /**
   * A zone's last sequence, and the islands that are to go on from it.
   *
   * @param serial of the version that its strand has reached, if an earlier holder listed that
   */
  public record Followed(
      Name apex,
      long sequence,
      @Nullable Strand strand,
      List<String> islands,
      @Nullable Integer serial) {}

  /** A {@link Followed} as it is written. */
  @JsonFormat(shape = JsonFormat.Shape.ARRAY)
  public record Row(
      Name apex,
      long sequence,
      @Nullable Strand strand,
      byte[] islands,
      @Nullable Integer serial) {}

  public static FollowerTable of(List<Followed> followed) {
    Map<String, Integer> places = new LinkedHashMap<>();
    List<Row> rows = new ArrayList<>();
    for (Followed zone : followed) {
      BitSet bits = new BitSet();
      zone.islands.forEach(island -> bits.set(places.computeIfAbsent(island, _ -> places.size())));
      rows.add(new Row(zone.apex, zone.sequence, zone.strand, bits.toByteArray(), zone.serial));
    }
    return new FollowerTable(List.copyOf(places.keySet()), rows);
  }

  public List<Followed> all() {
    return zones.stream()
        .map(row -> new Followed(row.apex, row.sequence, row.strand, named(row), row.serial))
        .toList();
  }

  /** The table without the zones that have no followers. */
  FollowerTable shortened() {
    return new FollowerTable(
        islands, zones.stream().filter(row -> row.islands.length > 0).toList());
  }

  private List<String> named(Row row) {
    return BitSet.valueOf(row.islands).get(0, islands.size()).stream()
        .mapToObj(islands::get)
        .toList();
  }
}
