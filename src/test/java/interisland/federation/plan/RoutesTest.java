package interisland.federation.plan;

import static org.assertj.core.api.Assertions.assertThat;

import interisland.base.codec.Cbor;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class RoutesTest {
  private static final long HOUR = 3_600_000;
  private static final long DAY = 24 * HOUR;

  private static Contact daily(String from, String to, int startHour, int endHour, long delay) {
    return new Contact(from, to, startHour * HOUR, endHour * HOUR, DAY, 8000, delay, delay);
  }

  @Test
  void waitsAtARelayWhoseLinksAreNeverUpTogether() {
    var routes =
        new Routes(
            List.of(
                daily("earth", "orbiter", 0, 8, HOUR),
                daily("orbiter", "mars", 12, 13, 10),
                daily("mars", "earth", 2, 3, HOUR)));
    assertThat(routes.route("earth", "mars", HOUR).orElseThrow().hops())
        .containsExactly(
            new Hop("earth", "orbiter", HOUR, 2 * HOUR),
            new Hop("orbiter", "mars", 12 * HOUR, 12 * HOUR + 10));
    assertThat(routes.roundTrip("earth", "mars", HOUR)).hasValue(DAY + 3 * HOUR);
    assertThat(routes.route("earth", "mars", 0, 0, Set.of("orbiter"))).isEmpty();
    assertThat(routes.plan().neighbours("earth")).containsExactly("mars", "orbiter");
    assertThat(routes.plan().timeline(HOUR, DAY + 1, _ -> true))
        .extracting(Window::startMs)
        .containsExactly(0L, 2 * HOUR, 12 * HOUR, DAY);
  }

  @Test
  void ofRoutesThatArriveTogetherTheFewestHopsWin() {
    var routes =
        new Routes(
            List.of(
                daily("a", "b", 0, 1, 1),
                daily("b", "c", 0, 1, 1),
                daily("c", "relay", 0, 1, 1),
                daily("a", "relay", 2, 3, 1),
                daily("relay", "z", 5, 6, 1)));
    assertThat(routes.route("a", "relay", 0).orElseThrow().hops()).hasSize(3);
    assertThat(routes.route("a", "z", 0).orElseThrow().hops())
        .extracting(Hop::to)
        .containsExactly("relay", "z");
  }

  @Test
  void largeLoadsSpanWindowsOrTakeTheWiderWay() {
    var routes =
        new Routes(
            List.of(
                daily("a", "c", 0, 1, 0), daily("a", "b", 2, 10, 0), daily("b", "c", 2, 10, 0)));
    assertThat(routes.route("a", "c", 0, 1000, Set.of()).orElseThrow().next()).isEqualTo("c");
    assertThat(routes.route("a", "c", 0, 2 * HOUR, Set.of()).orElseThrow().arrivalMs())
        .isEqualTo(6 * HOUR);
    assertThat(routes.plan().carry("a", "c", 0, 2 * HOUR))
        .contains(new Hop("a", "c", 0, DAY + HOUR));
  }

  @Property(seed = "1", tries = 300)
  void aBlackoutRemovesItsPeriodAndNothingElse(@ForAll long seed) {
    var random = new SplittableRandom(seed);
    long start = random.nextInt(20);
    long length = random.nextInt(1, 11);
    var contact =
        new Contact("a", "b", start, start + length, random.nextInt(2) * 10L, 1, 100, 100 + length);
    long from = random.nextInt(50);
    long to = from + random.nextInt(50);
    var whole = new Plan(List.of(contact));
    var cut = new Plan(contact.without(from, to));
    for (long each = 0; each < 150; each++) {
      long time = each;
      assertThat(cut.current("a", "b", time).map(window -> window.delayAt(time)))
          .isEqualTo(
              whole
                  .current("a", "b", time)
                  .filter(_ -> time < from || time >= to)
                  .map(window -> window.delayAt(time)));
    }
  }

  @Property(seed = "1", tries = 200)
  void arrivesWithinASlotOfTheBestAndFeedsFormATree(@ForAll long seed) {
    var random = new SplittableRandom(seed);
    List<Contact> contacts = new ArrayList<>();
    for (int i = 0; i < 25; i++) {
      long start = random.nextInt(60_000);
      long delay = random.nextInt(9000);
      contacts.add(
          new Contact(
              "p" + i % 8,
              "p" + (i % 8 + 1 + i / 8) % 8,
              start,
              start + random.nextInt(1, 20_000),
              random.nextInt(2) * 60_000L,
              8000,
              delay,
              delay));
    }
    long time = random.nextInt(60_000);
    Map<String, Long> best = new TreeMap<>(Map.of("p0", time));
    for (int round = 0; round < 8; round++) {
      for (Contact contact : contacts) {
        Long ready = best.get(contact.from());
        if (ready != null) {
          contact
              .windowAfter(ready)
              .ifPresent(
                  window ->
                      best.merge(
                          contact.to(),
                          Math.max(ready, window.startMs()) + window.delayMs(),
                          Math::min));
        }
      }
    }
    var routes = new Routes(contacts);
    for (int i = 1; i < 8; i++) {
      Long expected = best.get("p" + i);
      OptionalLong found = routes.arrival("p0", "p" + i, time);
      assertThat(found.isPresent()).isEqualTo(expected != null);
      found.ifPresent(
          arrival -> assertThat(arrival).isBetween(expected, expected + Routes.SLOT_MS));
      assertThat(
              Stream.iterate(
                      "p" + i,
                      Objects::nonNull,
                      party -> routes.upstream("p0", party, _ -> true).orElse(null))
                  .limit(9))
          .doesNotHaveDuplicates()
          .endsWith("p0");
    }
  }

  @Test
  void aFeedSkipsRelays() {
    var routes =
        new Routes(
            List.of(
                daily("earth", "hub", 0, 8, 1),
                daily("hub", "relay", 0, 8, 1),
                daily("relay", "camp", 0, 8, 1)));
    assertThat(routes.upstream("earth", "camp", party -> !party.equals("relay"))).contains("hub");
    assertThat(routes.upstream("earth", "camp", _ -> false)).contains("earth");
    assertThat(routes.upstream("earth", "earth", _ -> true)).isEmpty();
  }

  @Test
  void aContactSurvivesStorage() {
    Contact contact = daily("a", "b", 0, 1, 5).without(DAY, 3 * DAY).getFirst();
    assertThat(Cbor.decode(Cbor.encode(contact), Contact.class)).isEqualTo(contact);
  }
}
