package interisland.dtn.directory;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import interisland.base.health.Alarms;
import interisland.base.store.MemoryStore;
import interisland.dns.Name;
import interisland.dtn.link.custody.CustodyQueue;
import interisland.dtn.link.custody.Notices;
import interisland.dtn.link.frame.Packet;
import interisland.federation.Federation;
import interisland.federation.Party;
import interisland.federation.plan.Contact;
import interisland.federation.trust.CheapCurves;
import interisland.federation.trust.PartyKey;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Directories that hand each other notices through a network that loses and reorders them. */
final class Parties {
  static final long START = 1_800_000_000_000L;

  private record Flying(String to, Packet packet) {}

  final Map<String, Rotation> all = new TreeMap<>();
  final Set<String> cutOff = new HashSet<>();
  final Set<String> silent = new HashSet<>();
  final Federation founded;
  final SplittableRandom random;
  long now = START;
  double loss;
  long packets;
  private List<Flying> flying = new ArrayList<>();

  /** A tree in which each party has up to this many below it. The first, p0, is the authority. */
  Parties(int count, int fanOut, long seed) {
    random = new SplittableRandom(seed);
    List<Party> parties = IntStream.range(0, count).mapToObj(Parties::entry).toList();
    List<Contact> contacts = new ArrayList<>();
    for (int i = 1; i < count; i++) {
      contacts.addAll(link(i, (i - 1) / fanOut));
    }
    founded = new Federation(parties, contacts);
    parties.forEach(party -> start(party.name(), founded, CheapCurves.key(party.name())));
    settle();
    packets = 0;
  }

  static Party entry(int index) {
    return new Party(
        "p" + index,
        index + 1,
        Party.Kind.ISLAND,
        List.of(Name.of("p" + index)),
        List.of(CheapCurves.key("p" + index).publicKey().text()));
  }

  static List<Contact> link(int one, int other) {
    return List.of(contact(one, other), contact(other, one));
  }

  private static Contact contact(int from, int to) {
    return new Contact("p" + from, "p" + to, START, START + 60_000, 60_000, 1_000_000, 1000, 1000);
  }

  /** Founds a party on an empty store. */
  void start(String name, Federation file, PartyKey key) {
    FederationState federationState =
        new FederationState(name, new MemoryStore(), CheapCurves.INSTANCE, new Alarms(), () -> {});
    federationState.found(file, List.of(key));
    Gossip gossip =
        new Gossip(
            federationState,
            new Notices() {
              @Override
              public void listen(Consumer<Packet> reader) {}

              @Override
              public void send(CustodyQueue lane, Packet packet) {
                packets++;
                assertThat(packet.toBytes()).hasSizeLessThanOrEqualTo(Packet.MAX_BYTES);
                if (!cutOff.contains(name)
                    && !cutOff.contains(lane.destination())
                    && random.nextDouble() >= loss) {
                  flying.add(new Flying(lane.destination(), packet));
                }
              }

              @Override
              public boolean canReach(String party) {
                return true;
              }

              @Override
              public Set<String> silent() {
                return silent;
              }
            },
            random::nextLong);
    gossip.renew(++now);
    all.put(name, new Rotation(federationState, gossip));
  }

  Rotation at(int index) {
    return requireNonNull(all.get("p" + index));
  }

  FederationState book(int index) {
    return at(index).federationState();
  }

  PartyKey newKey() {
    return PartyKey.generate(CheapCurves.INSTANCE, random);
  }

  /** Runs until nothing is sent, with no time for anything to be repeated. */
  void settle() {
    for (boolean busy = true; busy; ) {
      for (Rotation party : all.values()) {
        party.advance(now);
        party.gossip().due(() -> now).forEach(to -> party.gossip().send(to, now));
        party.gossip().toRemind().forEach(party.gossip()::remind);
      }
      List<Flying> arriving = flying;
      flying = new ArrayList<>();
      Collections.shuffle(arriving, random);
      arriving.forEach(
          each ->
              Optional.ofNullable(all.get(each.to()))
                  .ifPresent(party -> party.gossip().receive(each.packet())));
      busy = !arriving.isEmpty();
    }
  }

  void passDays(int days) {
    for (int i = 0; i < days; i++) {
      now += Duration.ofDays(1).toMillis();
      settle();
    }
  }

  void assertAgreed() {
    all.forEach(
        (name, party) ->
            assertThat(party.federationState().federation())
                .as(name)
                .isEqualTo(book(0).federation()));
  }
}
