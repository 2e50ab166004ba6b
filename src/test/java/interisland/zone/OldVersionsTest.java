package interisland.zone;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import interisland.dns.Name;
import interisland.dns.Rr;
import interisland.ticket.Island;
import interisland.zone.OldVersions.Reading;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class OldVersionsTest {
  private static final Name APEX = Name.of("earth.");
  private static final int NAMES = 2000;
  private static final int RECORD_BYTES = 500;

  private final ZoneTables tables = new ZoneTables();
  private final OldVersions versions = new OldVersions(NAMES * RECORD_BYTES / 2);

  OldVersionsTest() {
    tables.install(
        Island.build("earth.", 1),
        new ZoneInfo("earth", 1, 1),
        new Head(1, 1, new byte[0], new byte[0]));
    rewrite();
  }

  /** Changes every name often enough for every block to be replaced. */
  private void rewrite() {
    for (int round = 0; round < 3; round++) {
      for (int n = 0; n < NAMES; n++) {
        Name name = Name.of("h" + n + ".earth.");
        tables.put(APEX, name, List.of(new Rr(name, 731, round, new byte[RECORD_BYTES])));
      }
      var _ = tables.snapshot();
    }
  }

  private Reading<Name> read() {
    Zone zone = tables.snapshot().get(APEX);
    return versions.read(zone, zone.names().iterator());
  }

  private static long rest(Reading<Name> reading) {
    return Stream.generate(reading::next).takeWhile(next -> next.isPresent()).count();
  }

  @Test
  void readersThatKeepACopyEachAreEndedButForTheOldest() {
    Reading<Name> oldest = read();
    rewrite();
    Reading<Name> slow = read();
    rewrite();
    Reading<Name> quick = read();
    versions.review();

    assertThat(rest(oldest)).isEqualTo(NAMES + 1);
    assertThatThrownBy(slow::next).hasMessageContaining("slow readers");
    assertThat(rest(quick)).isEqualTo(NAMES + 1);
  }

  @Test
  void readersOfOneVersionShareItsBlocks() {
    List<Reading<Name>> readings = IntStream.range(0, 10).mapToObj(_ -> read()).toList();
    rewrite();
    versions.review();
    assertThat(readings).allMatch(reading -> rest(reading) == NAMES + 1);
  }

  @Test
  void aReaderThatHasFinishedIsNoLongerTheOldest() {
    Reading<Name> first = read();
    rewrite();
    Reading<Name> second = read();
    rewrite();
    first.close();
    versions.review();
    assertThat(rest(second)).isEqualTo(NAMES + 1);
  }
}
