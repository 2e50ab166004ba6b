package interisland.node;

import static org.assertj.core.api.Assertions.assertThat;

import interisland.federation.plan.Contact;
import interisland.federation.plan.Routes;
import interisland.zone.Head;
import interisland.zone.Zone;
import interisland.zone.ZoneInfo;
import interisland.zone.ZoneTables;
import interisland.zone.Zones;
import interisland.zone.file.ZoneFiles;
import interisland.zone.lookup.Responder.Outcome;
import java.lang.ref.WeakReference;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class BacklogWarmUpTest {
  private static final long MINUTE = 60_000;
  private static final long DAY = 1440 * MINUTE;
  private static final Zone LARGE =
      zone("$GENERATE 1-50000 a$ A 10.0.0.1\n$GENERATE 1-50000 b$ A 10.0.0.1");
  private static final Routes DAILY =
      new Routes(
          List.of(
              new Contact(
                  "earth",
                  "mars",
                  DAY,
                  DAY + 480 * MINUTE,
                  DAY,
                  1000,
                  20 * MINUTE,
                  20 * MINUTE,
                  Contact.FOR_EVER)));

  @Test
  void itIsDueOnceBeforeEachContact() {
    assertThat(due(held(LARGE, 0), 0)).containsExactly(DAY - MINUTE, 2 * DAY - MINUTE);
  }

  @Test
  void aGatewayThatStartsWithinAContactWaitsForTheNext() {
    assertThat(due(held(LARGE, 0), DAY + MINUTE)).containsExactly(2 * DAY - MINUTE);
  }

  @Test
  void aFreshOrSmallZoneNeedsNone() {
    assertThat(due(held(LARGE, DAY - 60 * MINUTE), 0)).containsExactly(2 * DAY - MINUTE);
    assertThat(due(held(zone("a A 10.0.0.1"), 0), 0)).isEmpty();
  }

  @Test
  void theMockChangesKeepTheRulesOfAVariedZoneAndCanBeDrainedAgain() {
    MockBacklog backlog =
        backlogOf(
            zone(
                """
                @ RRSIG SOA 13 1 60 20300101000000 20260101000000 1 earth. AAAA
                $GENERATE 1-200 h$ A 10.0.0.$
                $GENERATE 1-100 h$ A 10.0.1.$
                $GENERATE 1-20 *.h$ TXT t$
                $GENERATE 1-20 alias$ CNAME h$
                $GENERATE 1-20 tree$ DNAME h$
                $GENERATE 1-20 child$ NS ns.child$
                $GENERATE 1-20 ns.child$ AAAA fd00::$
                $GENERATE 1-20 $.a.b.c PTR H$
                h1 NSEC h10 A RRSIG NSEC
                h1 RRSIG A 13 2 60 20300101000000 20260101000000 1 earth. AAAA
                alias1 RRSIG CNAME 13 2 60 20300101000000 20260101000000 1 earth. AAAA
                """));
    Head first = backlog.drain();
    assertThat(first.sequence()).isGreaterThanOrEqualTo(4000);
    assertThat(backlog.drain()).isEqualTo(first);
  }

  @Test
  void theMockLookupsEndInEveryUsualWay() {
    MockBacklog backlog = backlogOf(zone("$GENERATE 1-200 h$ A 10.0.0.$"));
    var _ = backlog.drain();
    assertThat(backlog.lookups.outcomes)
        .contains(Outcome.ANSWERED, Outcome.STALE, Outcome.MISS, Outcome.REFUSED);
  }

  @Test
  void aZoneWithNothingToSampleGivesNoChanges() {
    assertThat(backlogOf(zone("")).drain().sequence()).isLessThanOrEqualTo(1);
  }

  @Test
  void theRealZoneCanBeFreedWhileItsSampleIsDrained() {
    AtomicReference<Zone> real = new AtomicReference<>(zone("a A 10.0.0.1"));
    WeakReference<Zone> sampled = new WeakReference<>(real.get());
    List<Boolean> freed = new ArrayList<>();
    BacklogWarmUp.warmUp(
        () -> Optional.of(real.getAndSet(LARGE)),
        () -> {
          if (!sampled.refersTo(null)) {
            System.gc();
          }
          freed.add(sampled.refersTo(null));
        });
    assertThat(freed).contains(true);
  }

  private static MockBacklog backlogOf(Zone zone) {
    return new MockBacklog(MockBacklog.Drawn.from(zone));
  }

  private static List<Long> due(Zones zones, long from) {
    BacklogWatch watch = new BacklogWatch("mars");
    return LongStream.iterate(from, now -> now < 2 * DAY + DAY / 2, now -> now + MINUTE)
        .filter(now -> watch.due(zones, DAILY, now).isPresent())
        .boxed()
        .toList();
  }

  private static Zones held(Zone zone, long confirmedAt) {
    ZoneTables tables = new ZoneTables();
    tables.install(
        zone, new ZoneInfo("earth", DAY, confirmedAt), new Head(1, 1, new byte[0], new byte[0]));
    return tables.snapshot();
  }

  private static Zone zone(String records) {
    String text =
        "$ORIGIN earth.\n$TTL 60\n@ SOA ns.moon. ops 1 1 1 1 1\n@ NS ns.moon.\n" + records + "\n";
    return ZoneFiles.parseText(text.getBytes(StandardCharsets.UTF_8), "test").zone();
  }
}
