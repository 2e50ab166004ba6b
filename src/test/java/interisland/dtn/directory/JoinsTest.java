package interisland.dtn.directory;

import static interisland.dtn.directory.Directories.AUTHORITIES;
import static org.assertj.core.api.Assertions.assertThat;

import interisland.base.health.Refusal;
import interisland.dns.Name;
import interisland.federation.Federation;
import interisland.federation.Party;
import interisland.federation.trust.CheapCurves;
import interisland.federation.trust.PartyKey;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Draws sites, joins, removals, plans, rotations, lost disks and cuts. Once the links are quiet,
 * each party's directory must equal its authority's, cut to its topics.
 */
class JoinsTest {
  private final Directories all = new Directories();

  /** What each party that can still be formed again was formed from. */
  private final Map<String, Federation> files = new HashMap<>();

  private final Map<String, Set<Name>> asked = new HashMap<>();
  private SplittableRandom random;
  private String authority = "hq";
  private int joined;

  static LongStream seeds() {
    return LongStream.range(Long.getLong("joins.first", 0), Long.getLong("joins.end", 100));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aPartyGetsWhatItWasSpared(long seed) {
    random = new SplittableRandom(seed);
    // With 17 sites the plan is too long to be sent to each.
    for (int i = random.nextInt(4) == 0 ? 17 : 2; i > 0; i--) {
      addSite();
    }
    for (int i = 0; i < 30; i++) {
      step();
      switch (random.nextInt(4)) {
        case 0 -> all.settle();
        case 1 -> all.passDays(random.nextInt(30));
        default -> all.run(1 + random.nextInt(12));
      }
    }
    all.cutOff.clear();
    for (int i = 0; i < 5; i++) {
      all.passDays(1);
    }
    all.names().forEach(name -> check(name, name + " in seed " + seed + ", after " + all.story));
  }

  @Test
  void aCapHoldsBackNoWishNorItsBriefing() {
    for (String site : List.of("site1", "site2", "site3")) {
      all.addSite("hq", site);
      all.start(site, all.at("hq").excerptOf(site));
    }
    all.settle();
    all.rationed = true;
    for (String other : List.of("site2", "site3")) {
      all.replica("site1").entry(() -> all.at("site1").inquire(Name.of(other + ".fleet.")));
      all.settle();
      assertThat(all.known("site1").party(other)).isNotNull();
    }
  }

  private void step() {
    switch (random.nextInt(12)) {
      case 0, 1 -> addSite();
      case 2 -> any(name -> !all.behind.containsValue(name)).ifPresent(this::remove);
      case 3 -> any(name -> name.startsWith("site")).ifPresent(this::addIsland);
      case 4 -> addIsland(authority);
      case 5 ->
          any(name -> !all.behind.containsKey(name) && !all.behind.containsValue(name))
              .ifPresent(
                  site -> all.plan(authority, site, AUTHORITIES.get(random.nextInt(2)), true));
      case 6 -> any(_ -> true).ifPresent(all.cutOff::add);
      case 7 -> any(all.cutOff::contains).ifPresent(all.cutOff::remove);
      case 8 -> changeAuthority();
      case 9 -> any(_ -> true).ifPresent(this::miss);
      case 10 -> any(files::containsKey).ifPresent(this::rotate);
      default -> any(files::containsKey).ifPresent(name -> form(name, files.get(name)));
    }
  }

  private Optional<String> any(Predicate<String> fit) {
    List<String> names =
        all.names().stream().filter(name -> !AUTHORITIES.contains(name)).filter(fit).toList();
    return names.isEmpty()
        ? Optional.empty()
        : Optional.of(names.get(random.nextInt(names.size())));
  }

  private void addSite() {
    String name = "site" + ++joined;
    all.addSite(authority, name);
    form(name, random.nextInt(4) == 0 ? all.known(authority) : all.at(authority).excerptOf(name));
  }

  /** Its operator tries the lowest number that no party has. */
  private void addIsland(String neighbour) {
    String name = "island" + ++joined;
    List<Long> used = all.known(authority).parties().stream().map(Party::number).toList();
    long lowest = LongStream.range(1, 99).filter(it -> !used.contains(it)).min().orElseThrow();
    try {
      all.addParty(authority, Directories.entry(name, lowest, name));
    } catch (Refusal _) {
      all.addParty(
          authority, Directories.entry(name, all.at(authority).status().freeNumber(), name));
    }
    all.plan(authority, name, neighbour, false);
    if (!AUTHORITIES.contains(neighbour)) {
      all.behind.put(name, neighbour);
    }
    form(name, all.known(authority));
  }

  private void form(String name, Federation file) {
    files.put(name, file);
    asked.remove(name);
    all.start(name, file);
  }

  private void remove(String name) {
    all.order(authority, new DirectoryCommand.Remove(name, false));
    all.behind.remove(name);
    all.stop(name);
  }

  /** The next one has heard the last one's orders, and may then be cut off. */
  private void changeAuthority() {
    AUTHORITIES.forEach(all.cutOff::remove);
    all.passDays(1);
    authority = AUTHORITIES.get(random.nextInt(2));
    if (random.nextInt(3) == 0) {
      all.cutOff.add(authority);
    }
  }

  private void miss(String at) {
    Name suffix = Name.of("site" + random.nextInt(joined + 3) + ".fleet.");
    if (all.known(at).excerpt() != null) {
      asked.computeIfAbsent(at, _ -> new HashSet<>()).add(suffix);
    }
    all.replica(at).entry(() -> all.at(at).inquire(suffix));
  }

  /** A file from before a party's own rotation, or its only neighbour's, is of no more use. */
  private void rotate(String name) {
    files.keySet().removeIf(it -> it.equals(name) || name.equals(all.behind.get(it)));
    all.order(
        name,
        new DirectoryCommand.Rotate(PartyKey.generate(CheapCurves.INSTANCE, random).privateText()));
  }

  private void check(String name, String as) {
    Federation truth = all.known("hq");
    Federation known = all.known(name);
    Set<Name> missed = asked.getOrDefault(name, Set.of());
    assertThat(known.parties()).as(as).filteredOn(it -> !truth.parties().contains(it)).isEmpty();
    for (Party party : truth.parties()) {
      Name suffix = party.suffixes().getFirst();
      boolean misses = all.at(name).areas().contains(suffix.parent()) && !missed.contains(suffix);
      assertThat(known.parties().contains(party) || misses).as(as + " knows " + suffix).isTrue();
    }
    Set<String> islands = known.islands();
    assertThat(known.contacts())
        .as(as)
        .hasSameElementsAs(
            truth.contacts().stream()
                .filter(it -> islands.contains(it.from()) && islands.contains(it.to()))
                .toList());
    if (known.excerpt() != null) {
      assertThat(all.behind).as(as).doesNotContainValue(name);
      assertThat(all.at(name).answered()).as(as).isEqualTo(missed);
    }
    assertThat(all.at(name).status().neighboursBehind()).as(as).isEmpty();
    assertThat(all.alarms(name)).as(as).noneMatch(it -> it.kind().equals("directory-rejected"));
  }
}
