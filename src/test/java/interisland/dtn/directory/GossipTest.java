package interisland.dtn.directory;

import static org.assertj.core.api.Assertions.assertThat;

import interisland.base.codec.Cbor;
import interisland.base.health.Alarms;
import interisland.dns.Name;
import interisland.dtn.link.frame.Packet;
import interisland.federation.Federation;
import interisland.federation.Party;
import interisland.federation.plan.Contact;
import interisland.federation.trust.CheapCurves;
import interisland.federation.trust.Keyring;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class GossipTest {
  @Test
  void aNewIslandCostsInProportionToTheLinks() {
    Parties parties = new Parties(300, 8, 1);
    introduce(parties, 300, 299);
    parties.settle();
    parties.assertAgreed();
    System.out.println("packets for a new island and plan among 300: " + parties.packets);
    assertThat(parties.packets).isLessThan(20 * 300);
    long before = parties.packets;
    parties.passDays(3);
    assertThat(parties.packets).as("an idle directory is silent").isEqualTo(before);
  }

  @Test
  void allAgreeDespiteLossRotationsAndAnOutageOfMonths() {
    for (int seed = 0; seed < 10; seed++) {
      Parties parties = new Parties(7, 2, seed);
      parties.loss = 0.3;
      parties.at(0).begin(parties.newKey().privateText());
      parties.at(5).begin(parties.newKey().privateText());
      parties.cutOff.add("p2");
      parties.passDays(100);
      assertThat(parties.at(0).status(0).waitingFor()).containsExactly("p2", "p5", "p6");
      parties.cutOff.clear();
      parties.passDays(20);
      // Cut off again, it misses the authority's retirement and all that the new key signs.
      parties.cutOff.add("p2");
      parties.passDays(60);
      introduce(parties, 7, 6);
      parties.cutOff.clear();
      parties.passDays(80);
      parties.assertAgreed();
      assertThat(parties.book(7).federation().parties())
          .allMatch(party -> party.keys().size() == 1);
      assertThat(parties.book(0).ownKeys()).isNotEqualTo(Parties.entry(0).keys());
    }
  }

  @Test
  void aBatchThatLeavesOutWhatAPartyGaveIsNotReadInItsNextLife() {
    Parties parties = new Parties(2, 1, 1);
    parties.book(0).publish(List.of(new Statement.Contacts(Parties.link(0, 1))), parties.now);
    parties.settle();
    parties.start("p0", parties.founded, CheapCurves.key("p0"));
    parties.cutOff.add("p0");
    parties.settle();
    parties.cutOff.clear();

    parties.at(1).begin(parties.newKey().privateText());
    parties.settle();
    parties.passDays(2);

    parties.assertAgreed();
  }

  @Test
  void anOrdinaryIslandCanSpeakOnlyOfItsOwnKeys() {
    Parties parties = new Parties(3, 2, 1);
    Federation before = parties.book(0).federation();
    List<String> keys = List.of(parties.newKey().publicKey().text());
    Party greedy =
        new Party("p1", 2, Party.Kind.ISLAND, List.of(Name.of("www.p2")), List.of(), true);
    for (Statement statement :
        List.of(
            new Statement("p1", 1, new Statement.Keys("p2", keys)),
            new Statement("p0", 1, new Statement.Keys("p2", keys)),
            new Statement("p1", 1, Statement.Terms.of(greedy)),
            new Statement("p1", 1, new Statement.Terms("p2", null)),
            new Statement("p1", 1, new Statement.Contacts(List.of())),
            new Statement("p1", Long.MAX_VALUE, new Statement.Keys("p1", keys)),
            new Statement("p1", 1, new Statement.Keys("p1", List.of("no key"))))) {
      assertThat(
              parties
                  .book(0)
                  .accept("p1", List.of(statement.sign(parties.book(1).topology().keyring()))))
          .isEmpty();
      assertThat(parties.book(0).alarms.active())
          .extracting(Alarms.Alarm::kind)
          .containsExactly("directory-rejected");
    }
    assertThat(parties.book(0).federation()).isEqualTo(before);
    assertThat(parties.book(0).log.end()).isZero();
  }

  @Test
  void packetsUnderAnUnknownKeyBeginEverFewerLivesUntilAKeyComes() {
    Parties parties = new Parties(3, 1, 1);
    Gossip gossip = parties.at(1).gossip();
    var missing = new MissingKeys(parties.book(1), gossip);
    List<Integer> days = new ArrayList<>();
    for (int day = 0; day < 100; day++) {
      parties.passDays(1);
      for (String claimed : List.of("p0", "p2", "p0")) {
        long before = gossip.life();
        missing.met(claimed, parties.now);
        if (gossip.life() != before) {
          days.add(day);
        }
      }
    }
    assertThat(days).containsExactly(0, 1, 3, 7, 15, 31, 63, 95);

    parties.at(0).begin(parties.newKey().privateText());
    parties.settle();
    long before = gossip.life();
    missing.met("p2", parties.now);
    assertThat(gossip.life()).isGreaterThan(before);
    parties.settle();
    parties.assertAgreed();
  }

  @Test
  void anIslandRestoredFromBeforeItsRotationIsTakenBack() {
    Parties parties = new Parties(4, 1, 1);
    parties.at(2).begin(parties.newKey().privateText());
    parties.at(1).begin(parties.newKey().privateText());
    parties.passDays(50);
    parties.start("p2", parties.founded, CheapCurves.key("p2"));
    parties.passDays(2);
    assertThat(parties.book(2).federation().versions()).as("it hears nobody").isEmpty();

    parties
        .book(0)
        .publish(List.of(new Statement.Keys("p2", Parties.entry(2).keys())), parties.now);
    Federation export = parties.book(0).federation();
    parties
        .book(2)
        .overrule(
            Amendments.bodies(export).stream().filter(Statement.Keys.class::isInstance).toList(),
            export);
    parties.at(2).gossip().renew(parties.now);
    parties.passDays(5);
    assertThat(parties.book(2).federation()).isEqualTo(export);
    // The authority's word cannot reach a party that hears only p2, so it needs the order too.
    assertThat(parties.book(3).federation()).isNotEqualTo(export);
    parties.book(3).overrule(List.of(new Statement.Keys("p2", Parties.entry(2).keys())), export);
    parties.at(3).gossip().renew(parties.now);
    parties.passDays(5);
    parties.assertAgreed();
    parties.at(2).begin(parties.newKey().privateText());
    parties.passDays(50);
    parties.assertAgreed();
    assertThat(parties.at(2).status(0).rotation()).isEqualTo("none");
  }

  @Test
  void allAgreeOnASuffixThatARestoredAuthorityGaveOutTwice() {
    Parties parties = new Parties(4, 1, 1);
    Name moved = Name.of("moved.");
    parties.book(0).publish(List.of(terms(1, moved)), parties.now);
    parties.settle();
    parties.start("p0", parties.founded, CheapCurves.key("p0"));

    parties.book(0).publish(List.of(terms(2, moved)), parties.now);
    parties.passDays(1);

    parties.assertAgreed();
    assertThat(parties.book(3).federation().parties())
        .filteredOn(party -> party.suffixes().contains(moved))
        .extracting(Party::name)
        .containsExactly("p2");

    parties.book(0).publish(List.of(Statement.Terms.of(Parties.entry(2))), parties.now);
    parties.passDays(1);

    parties.assertAgreed();
    assertThat(parties.book(3).federation().parties())
        .noneMatch(party -> party.suffixes().contains(moved));
    assertThat(parties.all.values())
        .allMatch(party -> party.federationState().alarms.active().isEmpty());
  }

  private static Statement.Body terms(int index, Name suffix) {
    Party old = Parties.entry(index);
    return Statement.Terms.of(
        new Party(old.name(), old.number(), old.kind(), List.of(suffix), old.keys()));
  }

  @Test
  void aPartyThatHadAPlanFromAFileStillPassesItOn() {
    Parties parties = new Parties(3, 1, 1);
    List<Statement.Body> plan =
        List.of(new Statement.Contacts(parties.founded.contacts().reversed()));
    parties.book(0).publish(plan, parties.now);
    parties.book(1).overrule(plan, parties.book(0).federation());
    parties.settle();
    parties.assertAgreed();
  }

  @Test
  void junkFromANeighbourChangesNothing() {
    Parties parties = new Parties(2, 1, 1);
    Federation before = parties.book(0).federation();
    Keyring sender = parties.book(1).topology().keyring();
    byte[] statement =
        Cbor.encode(new Statement("p1", 1, new Statement.Keys("p1", Parties.entry(0).keys())));
    for (int i = 0; i < 5000; i++) {
      byte[] junk = new byte[parties.random.nextInt(24)];
      parties.random.nextBytes(junk);
      byte[] plain =
          i % 2 == 0
              ? junk
              : new Notice(parties.at(1).gossip().life(), new Notice.Piece(0, i, 0, 0, 1, junk))
                  .toBytes();
      parties
          .at(0)
          .gossip()
          .receive(Packet.notice(2, 1, sender.seal("p0", Notice.context(), plain)));
      byte[] damaged = statement.clone();
      damaged[parties.random.nextInt(damaged.length)] = (byte) parties.random.nextInt();
      assertThat(parties.book(0).accept("p1", List.of(new Statement.Signed(damaged, junk))))
          .isEmpty();
    }
    assertThat(parties.book(0).federation()).isEqualTo(before);
  }

  private static void introduce(Parties parties, int index, int neighbour) {
    Party party = Parties.entry(index);
    List<Contact> plan =
        Stream.concat(parties.founded.contacts().stream(), Parties.link(index, neighbour).stream())
            .toList();
    parties
        .book(0)
        .publish(
            List.of(
                Statement.Terms.of(party),
                new Statement.Keys(party.name(), party.keys()),
                new Statement.Contacts(plan)),
            parties.now);
    parties.start(party.name(), parties.book(0).federation(), CheapCurves.key(party.name()));
  }
}
