package interisland.dtn.directory;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import interisland.base.health.Alarms;
import interisland.base.store.MemoryStore;
import interisland.base.time.Scheduler;
import interisland.cluster.state.LocalReplica;
import interisland.dns.Name;
import interisland.dtn.link.Link;
import interisland.dtn.link.custody.CustodyQueue;
import interisland.dtn.link.custody.Notices;
import interisland.dtn.link.frame.Packet;
import interisland.dtn.link.wire.ConvergenceLayer;
import interisland.federation.Federation;
import interisland.federation.Party;
import interisland.federation.trust.CheapCurves;
import interisland.federation.trust.PartyKey;
import interisland.zone.ZoneTables;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Orders that could leave parties with different directories. */
class OrdersTest {
  private final Parties parties = new Parties(4, 3, 1);
  private final LocalReplica replica =
      new LocalReplica("p0", new ZoneTables(), new Scheduler(), () -> parties.now);
  private final Directory directory =
      replica.state.add(new Directory(replica.state, CheapCurves.INSTANCE));

  private static Party entry(int index, boolean authority, String... suffixes) {
    Party old = Parties.entry(index);
    List<Name> names = Stream.of(suffixes).map(Name::of).toList();
    return new Party(old.name(), old.number(), old.kind(), names, old.keys(), authority);
  }

  private void order(Federation file, boolean takeBack) {
    replica.await(replica.state.propose(new DirectoryCommand.Introduce(file, takeBack, takeBack)));
  }

  private void add(Party... entries) {
    order(new Federation(List.of(entries), List.of()), false);
  }

  @Test
  void anOrderThatWouldEndItsIssuersAuthorityMidwayIsRefused() {
    directory.found(parties.founded, List.of(CheapCurves.key("p0")));
    add(entry(0, true, "p0", "lib"), entry(2, true, "p2"));
    Federation before = directory.federation();

    assertThatThrownBy(() -> add(entry(0, false, "p0"), entry(1, false, "p1", "lib")))
        .hasMessageContaining("authority = true");
    assertThat(directory.federation()).isEqualTo(before);

    add(entry(0, true, "p0"), entry(1, false, "p1", "lib"));
    add(entry(0, false, "p0"));
    assertThat(directory.federation().party("p0").authority()).isFalse();
  }

  @Test
  void anAnnouncementGoesUnderBothKeys() {

    assertThat(noticesForAnAnnouncement()).as("the batch goes under both keys").isEqualTo(3);
  }

  private int noticesForAnAnnouncement() {
    var island = new LocalReplica("p0", new ZoneTables(), new Scheduler(), () -> parties.now);
    var its = island.state.add(new Directory(island.state, CheapCurves.INSTANCE));
    List<Packet> sent = new ArrayList<>();
    its.connect(new Unheard(sent));
    its.found(parties.founded, List.of(CheapCurves.key("p0")));
    island.await(island.state.propose(new DirectoryCommand.Rotate(parties.newKey().privateText())));
    sent.clear();
    island.await(island.state.propose(new DirectoryCommand.Tend(List.of("p1"))));
    return sent.size();
  }

  @Test
  void aRelayTakesBackAKeyThatItsLastFileHadTooButNoOlderOne() {
    List<PartyKey> own = List.of(CheapCurves.key("p1"));
    ConvergenceLayer wire =
        new ConvergenceLayer() {
          @Override
          public void send(String to, byte[] datagram) {}

          @Override
          public void silent(String to) {}
        };
    var node =
        new Link.Surroundings(
            new Scheduler().newHost(), () -> parties.now, parties.random, new Alarms(), wire);
    var relay =
        new RelayDirectory(
            "p1", parties.founded, own, new MemoryStore(), CheapCurves.INSTANCE, node);
    Unheard link = new Unheard(new ArrayList<>());
    relay.start(link, _ -> {});
    parties.at(0).begin(parties.newKey().privateText());
    parties.passDays(50);
    StatementLog log = parties.book(0).log;
    for (Notice.Piece piece :
        Batches.cut(
            0,
            log.end(),
            log.after(List.of(Audience.ALL), 0).map(StatementLog.Row::signed).toList())) {
      byte[] plain = new Notice(1, piece).toBytes();
      link.reader.accept(
          Packet.notice(
              3, 2, parties.book(2).topology().keyring().seal("p1", Notice.context(), plain)));
    }
    relay.take(parties.founded, own);
    assertThat(relay.topology().party("p0").keys()).isEqualTo(parties.book(0).ownKeys());

    List<String> restored = Parties.entry(0).keys();
    relay.take(
        new Draft(parties.book(0).federation())
            .apply(new Statement.Keys("p0", restored), parties.now)
            .federation(),
        own);

    assertThat(relay.topology().party("p0").keys()).isEqualTo(restored);

    List<String> later = List.of(parties.newKey().publicKey().text());
    relay.take(
        new Draft(relay.topology().federation())
            .apply(new Statement.Keys("p0", later), parties.now + 1)
            .federation(),
        own);
    relay.take(parties.founded, own);

    assertThat(relay.topology().party("p0").keys())
        .as("a file with no versions, after a later export")
        .isEqualTo(later);
  }

  /** Keeps what is sent. */
  private static final class Unheard implements Notices {
    private final List<Packet> sent;
    Consumer<Packet> reader = _ -> {};

    Unheard(List<Packet> sent) {
      this.sent = sent;
    }

    @Override
    public void listen(Consumer<Packet> next) {
      reader = next;
    }

    @Override
    public void send(CustodyQueue lane, Packet packet) {
      sent.add(packet);
    }

    @Override
    public boolean canReach(String party) {
      return false;
    }

    @Override
    public Set<String> silent() {
      return Set.of();
    }
  }

  /** A suffix moves, a party goes, and the plan changes. */
  private Federation changed() {
    parties
        .book(0)
        .publish(
            List.of(
                Statement.Terms.of(entry(1, false, "lib")),
                Statement.Terms.of(entry(2, false, "p2", "p1")),
                new Statement.Terms("p3", null),
                new Statement.Contacts(parties.founded.contacts().reversed())),
            parties.now);
    return parties.book(0).federation();
  }

  @Test
  void anIslandThatIsTakenBackTakesAllThatIsNewerInTheExport() {
    directory.found(parties.founded, List.of(CheapCurves.key("p0")));
    Federation export = changed();
    order(export, true);
    assertThat(directory.federation()).isEqualTo(export);

    order(
        new Federation(parties.founded.parties().subList(0, 3), parties.founded.contacts()), true);
    assertThat(directory.federation()).as("an older file undoes nothing").isEqualTo(export);
  }

  @Test
  void theStatedPlanReplacesTheShorterOneOfAnExport() {
    parties.book(1).catchUp(List.of(), changed());
    parties.settle();
    Party back = Parties.entry(3);
    parties
        .book(0)
        .publish(
            List.of(Statement.Terms.of(back), new Statement.Keys("p3", back.keys())), parties.now);
    parties.settle();

    assertThat(parties.book(1).federation()).isEqualTo(parties.book(0).federation());
  }

  @Test
  void aPartyThatIsFoundedFromAnExportGetsTheContactsThatItLeftOut() {
    parties.start("p1", changed(), CheapCurves.key("p1"));
    parties.book(1).expectFullPlan();
    Party back = Parties.entry(3);
    parties
        .book(0)
        .publish(
            List.of(Statement.Terms.of(back), new Statement.Keys("p3", back.keys())), parties.now);
    parties.passDays(1);

    assertThat(parties.book(1).federation()).isEqualTo(parties.book(0).federation());
  }

  @Test
  void aPlanThatWasAddedToBeforeTheFoundingIsKept() {
    Federation export = changed();
    var plan = Stream.concat(export.contacts().stream(), Parties.link(1, 2).stream()).toList();
    parties.start(
        "p1", new Federation(export.parties(), plan, export.versions()), CheapCurves.key("p1"));
    parties.book(1).expectFullPlan();
    parties.passDays(1);

    assertThat(parties.book(1).federation().contacts()).isEqualTo(plan);
  }

  @Test
  void anExportBringsAPartyThatCameBackWithAnotherNumber() {
    directory.found(parties.founded, List.of(CheapCurves.key("p0")));
    changed();
    Party back = new Party("p3", 9, Party.Kind.ISLAND, List.of(), Parties.entry(3).keys());
    parties
        .book(0)
        .publish(
            List.of(Statement.Terms.of(back), new Statement.Keys("p3", back.keys())), parties.now);
    order(parties.book(0).federation(), true);

    assertThat(directory.federation()).isEqualTo(parties.book(0).federation());
  }

  @Test
  void anExportOfOnePartyRemovesNoOther() {
    directory.found(parties.founded, List.of(CheapCurves.key("p0")));
    Federation export = changed();
    order(new Federation(List.of(export.party("p1")), List.of(), export.versions()), true);
    assertThat(directory.federation().parties()).hasSize(4);
    assertThat(directory.federation().contacts()).isEqualTo(parties.founded.contacts());
  }

  @Test
  void theAlarmLastsUntilWhatWasRejectedIsKnown() {
    Statement.Body terms = Statement.Terms.of(entry(2, false, "p2", "lib"));
    FederationState federationState = parties.book(1);
    federationState.accept(
        "p0", List.of(new Statement("p0", 5, terms).sign(parties.book(2).topology().keyring())));

    parties.book(0).publish(List.of(Statement.Terms.of(entry(3, false, "x"))), parties.now);
    parties.settle();
    assertThat(federationState.alarms.active())
        .extracting(Alarms.Alarm::kind)
        .containsExactly("directory-rejected");

    parties.book(0).publish(List.of(terms), parties.now);
    parties.settle();
    assertThat(federationState.alarms.active()).isEmpty();
  }

  /** Founds the directory with a rotation of p2 that no export shows. */
  private Party foundAfterRotation() {
    var keys =
        List.of(Parties.entry(2).keys().getFirst(), CheapCurves.key("next").publicKey().text());
    directory.found(
        new Draft(parties.founded).apply(new Statement.Keys("p2", keys), 1).federation(),
        List.of(CheapCurves.key("p0")));
    return Parties.entry(2).withKeys(keys);
  }

  @Test
  void anExportUndoesNoLaterRotation() {
    Party rotated = foundAfterRotation();
    var rebuilt = new Statement.Keys("p1", List.of(CheapCurves.key("new").publicKey().text()));
    parties.book(0).publish(List.of(rebuilt), parties.now);

    order(parties.book(0).federation(), true);

    assertThat(directory.federation().parties())
        .contains(rotated, Parties.entry(1).withKeys(rebuilt.keys()));
  }

  @Test
  void anExportUndoesNoLaterRemoval() {
    parties.book(0).publish(List.of(new Statement.Keys("p1", Parties.entry(1).keys())), 1);
    Federation export = parties.book(0).federation();
    directory.found(changed(), List.of(CheapCurves.key("p0")));

    order(export, true);

    assertThat(directory.federation().party("p3")).isNull();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void olderKeysAreTakenOnlyFromAFileOfThatPartyAlone(boolean local) {
    Party rotated = foundAfterRotation();
    Consumer<List<Party>> replaceKeys =
        entries ->
            replica.await(
                replica.state.propose(
                    new DirectoryCommand.Introduce(
                        new Federation(entries, List.of()), true, local)));

    assertThatThrownBy(() -> replaceKeys.accept(parties.founded.parties()))
        .hasMessageContaining("p2 is known with later keys");
    assertThat(directory.federation().parties()).contains(rotated);

    replaceKeys.accept(List.of(Parties.entry(2)));
    assertThat(directory.federation().parties()).contains(Parties.entry(2));
  }

  @Test
  void anAuthorityOutbidsNoRotationOfAPartyWhoseKeysItLeaves() {
    directory.found(parties.founded, List.of(CheapCurves.key("p0")));
    Party rebuilt = Parties.entry(1).withKeys(List.of(CheapCurves.key("new").publicKey().text()));
    var file = new Federation(List.of(rebuilt, Parties.entry(2)), List.of());

    replica.await(replica.state.propose(new DirectoryCommand.Introduce(file, true, false)));

    assertThat(directory.federation().versions()).containsOnlyKeys(Statement.Keys.subjectOf("p1"));
  }
}
