package interisland.zone;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import interisland.dns.Name;
import interisland.dns.Rr;
import interisland.zone.file.ZoneFiles;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.xbill.DNS.Type;

class PatchTest {
  private static final Name APEX = Name.of("earth.");
  private static final Name POOL = Name.of("pool.earth.");
  private static final Name CHILD = Name.of("a.pool.earth.");

  private final Random random = new Random(1);
  private final ZoneTables writer = editor();
  private final ZoneTables follower = editor();
  private final List<Rr> records = new ArrayList<>();

  @Test
  void oneMoreRecordInALargeSetIsASmallChange() {
    grow(5000);
    int whole = redo();
    grow(1);
    assertThat(redo()).isLessThan(whole / 20);
  }

  @Test
  void anyEditsOfALargeSetAreRedone() {
    for (int step = 0; step < 2000; step++) {
      switch (random.nextInt(8)) {
        case 0 -> grow(random.nextInt(600));
        case 1 -> shrink(random.nextInt(800));
        case 2, 3 -> grow(random.nextInt(2));
        case 4 -> shrink(1);
        case 5 ->
            writer.put(APEX, CHILD, random.nextBoolean() ? List.of() : List.of(address(CHILD)));
        default -> redo();
      }
    }
  }

  private void grow(int count) {
    IntStream.range(0, count).forEach(_ -> records.add(address(POOL)));
    records.sort(null);
    writer.put(APEX, POOL, records);
  }

  private void shrink(int count) {
    for (int i = 0; i < count && !records.isEmpty(); i++) {
      records.remove(random.nextInt(records.size()));
    }
    writer.put(APEX, POOL, records);
  }

  private int redo() {
    byte[] changes = requireNonNull(writer.takeChanges());
    follower.redo(changes);
    assertThat(follower.snapshot().get(APEX).at(POOL)).isEqualTo(records);
    assertThat(follower.digest(0).getAsLong()).isEqualTo(writer.digest(0).getAsLong());
    return changes.length;
  }

  private Rr address(Name owner) {
    byte[] data = new byte[16];
    random.nextBytes(data);
    return new Rr(owner, Type.AAAA, 60, data);
  }

  private static ZoneTables editor() {
    ZoneTables tables = new ZoneTables();
    tables.install(
        ZoneFiles.parse("earth. 60 SOA a. b. 1 1 1 1 1\nearth. 60 NS a.", "test"),
        new ZoneInfo("earth", 1, 0),
        new Head(1, 0, new byte[0], new byte[0]));
    var _ = tables.takeChanges();
    return tables;
  }
}
