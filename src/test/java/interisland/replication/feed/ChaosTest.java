package interisland.replication.feed;

import static org.assertj.core.api.Assertions.assertThat;

import interisland.base.health.Refusal;
import interisland.dns.Name;
import interisland.dns.ZonePattern;
import interisland.replication.feed.Archipelago.Island;
import interisland.replication.feed.model.FeedCommand;
import interisland.zone.Head;
import interisland.zone.Zone;
import interisland.zone.journal.Ledger;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Seeded runs of five islands with changing zones, subscriptions, plans and outages, checking on
 * every change that nothing goes back, nothing is skipped and no age is too small.
 */
class ChaosTest {
  private static final List<String> NAMES = List.of("a", "b", "c", "d", "e");
  private static final List<String> APEXES = List.of("a", "x.a", "y.a", "e", "x.e");
  private static final List<String> PATTERNS = List.of("a.", "*.a.", "x.a.", "e.", "*.e.");

  private Archipelago sea;
  private Random random;

  /** By zone, the time at which each sequence stopped being the origin's newest. */
  private final Map<Name, List<Long>> supersededAt = new HashMap<>();

  private final Map<String, Long> shown = new HashMap<>();
  private final Set<String> mayBeCopied = new HashSet<>();

  static IntStream seeds() {
    return IntStream.range(0, Integer.getInteger("feed.seeds", 20));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void everyPromiseHoldsAndAllConverge(int seed) {
    random = new Random(seed * 0x9e3779b97f4a7c15L);
    sea = new Archipelago(tree());
    sea.network.delayMs = 50L + random.nextInt(1500);
    NAMES.forEach(name -> watch(sea.found(name, random.nextBoolean() ? "*." : "a.")));
    APEXES.forEach(apex -> supersededAt.put(Name.of(apex), new ArrayList<>()));
    for (String apex : APEXES) {
      origin(apex)
          .replica
          .entry(
              () ->
                  origin(apex)
                      .create(apex, random.nextInt(20) == 0 ? 30_000 : 5, -random.nextInt(20)));
    }
    for (int step = 0; step < 250; step++) {
      act();
      sea.run(random.nextInt(4) == 0 ? random.nextInt(4000) : random.nextInt(100));
      sea.islands.values().forEach(this::check);
    }
    sea.network.open = (from, to) -> true;
    sea.run(200_000);
    for (Island island : sea.islands.values()) {
      for (String apex : APEXES) {
        if (ZonePattern.anyMatches(island.feeds.status().patterns(), Name.of(apex))) {
          assertThat(island.shows(apex, origin(apex).zone(apex).head()))
              .as("%s shows %s: %s", island.name, apex, island.feeds.status())
              .isTrue();
          assertThat(island.ageMs(apex)).isLessThan(70_000);
        }
      }
      assertThat(island.alarms()).isEmpty();
      assertThat(island.feeds.status().subscribers())
          .allMatch(subscriber -> subscriber.backlogBytes() == 0);
    }
  }

  private void act() {
    Island island = sea.islands.get(pick(NAMES));
    String apex = pick(APEXES);
    switch (random.nextInt(24)) {
      case 0 -> sea.replan(Archipelago.federation(tree()));
      case 1, 2 -> {
        String cut = pick(NAMES);
        boolean inward = random.nextBoolean();
        sea.network.open = (from, to) -> !(inward ? to : from).equals(cut);
      }
      case 3 -> sea.network.open = (from, to) -> true;
      case 4, 5 -> island.restart();
      case 6 -> order(island, new FeedCommand.Subscribe(Archipelago.patterns(pick(PATTERNS))));
      case 7 -> order(island, new FeedCommand.Unsubscribe(Archipelago.patterns(pick(PATTERNS))));
      case 8 -> {
        mayBeCopied.add(island.name + " " + Name.of(apex));
        order(island, new FeedCommand.Refill(Name.of(apex)));
      }
      case 9 -> sea.skippedMs += random.nextInt(3_000_000);
      case 10 -> {
        island.replica.entry(
            () -> {
              Name extra = Name.of("extra." + island.name);
              if (island.zones().get(extra) == null || random.nextBoolean()) {
                island.create(extra.toString(), 2, 1);
              } else {
                island.remove(extra);
              }
            });
      }
      default -> {
        int transactions = 1 + random.nextInt(3);
        origin(apex).edit(apex, transactions, random.nextInt(400) == 0 ? 3000 : 2, 200);
        supersededAt.get(Name.of(apex)).addAll(Collections.nCopies(transactions, sea.now()));
      }
    }
  }

  private void order(Island island, FeedCommand command) {
    try {
      island.order(command);
    } catch (Refusal refusal) {
      assertThat(refusal.reason()).isIn(Refusal.Reason.NOT_FOUND, Refusal.Reason.INVALID);
    }
  }

  private void watch(Island island) {
    Set<Name> whole = new HashSet<>();
    island.ledger.listen(
        new Ledger.Listener() {
          @Override
          public void committed(Name apex, Head before, Ledger.Owners owners) {}

          @Override
          public void replaced(Name apex) {
            Zone zone = island.replica.state.zones().snapshot().get(apex);
            if (zone == null) {
              whole.remove(apex);
            } else if (!whole.add(apex)
                && supersededAt.containsKey(apex)
                && !zone.info().origin().equals(island.name)) {
              assertThat(mayBeCopied)
                  .as("only an order replaces a whole zone by a copy")
                  .contains(island.name + " " + apex);
            }
          }
        });
  }

  private void check(Island island) {
    for (String apex : APEXES) {
      Zone zone = island.zone(apex);
      if (zone != null && zone.whole() && !zone.info().withheld()) {
        long sequence = zone.head().sequence();
        Long before = shown.put(island.name + " " + apex, sequence);
        assertThat(sequence).isGreaterThanOrEqualTo(before == null ? 0 : before);
        assertThat(zone.head()).isEqualTo(origin(apex).ledger.headAt(zone.apex(), sequence));
        List<Long> times = supersededAt.get(zone.apex());
        if (sequence < times.size()) {
          assertThat(island.ageMs(apex))
              .isGreaterThanOrEqualTo(sea.now() - times.get((int) sequence));
        }
      }
    }
  }

  private Island origin(String apex) {
    return sea.islands.get(apex.substring(apex.length() - 1));
  }

  private String[] tree() {
    List<String> names = new ArrayList<>(NAMES);
    Collections.shuffle(names, random);
    return IntStream.range(1, names.size())
        .mapToObj(i -> names.get(i) + "-" + names.get(random.nextInt(i)))
        .toArray(String[]::new);
  }

  private String pick(List<String> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
