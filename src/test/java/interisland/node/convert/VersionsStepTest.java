package interisland.node.convert;

import static org.assertj.core.api.Assertions.assertThat;

import interisland.replication.feed.subscribe.UnstampedVersions;
import interisland.replication.feed.wire.Control.Version;
import interisland.zone.Zone;
import interisland.zone.journal.Ledger;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class VersionsStepTest {
  @TempDir Path folder;

  @Test
  void anOriginKnowsEveryVersionInItsHistoryAndNoOther() throws IOException {
    try (Converted earth = Converted.of("earth", folder)) {
      UnstampedVersions known = new UnstampedVersions(earth.store());
      List<Zone> own =
          earth.zones().all().stream()
              .filter(zone -> zone.whole() && zone.info().origin().equals("earth"))
              .toList();

      assertThat(own.stream().flatMap(zone -> versions(earth.island().ledger(), zone)))
          .hasSizeGreaterThan(own.size() + 1)
          .allMatch(known::has)
          .noneMatch(it -> known.has(new Version(it.apex(), it.sequence(), it.check() + 1)))
          .noneMatch(it -> known.has(new Version(it.apex(), it.sequence() + 1, it.check())));
    }
  }

  private static Stream<Version> versions(Ledger ledger, Zone zone) {
    return LongStream.rangeClosed(ledger.oldestSequence(zone.apex()), zone.head().sequence())
        .mapToObj(sequence -> Version.of(zone.apex(), ledger.headAt(zone.apex(), sequence)));
  }
}
