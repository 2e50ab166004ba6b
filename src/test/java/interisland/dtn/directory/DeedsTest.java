package interisland.dtn.directory;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import interisland.dns.Name;
import interisland.federation.Deed;
import interisland.federation.Federation;
import interisland.federation.Party;
import interisland.federation.Title;
import interisland.federation.trust.CheapCurves;
import interisland.node.config.FederationFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Five parties in a line pass on offers and deeds. The suffix starts within p1's own. */
class DeedsTest {
  private static final Name FARM = Name.of("farm.p1.");
  private static final byte[] PAPERS = "for the taker alone".getBytes(UTF_8);

  private final Parties parties = new Parties(5, 1, 1);

  @Test
  void anOfferMovesNothingUntilTheHolderSignsAndOnlyTheTakerReadsThePapers() {
    offer(2);
    assertHolderEverywhere("p1");

    Deed deed = sign(1, 2);
    assertHolderEverywhere("p2");
    assertThat(parties.book(2).inbox.take().get(deed)).isEqualTo(PAPERS);
    assertThat(parties.book(3).inbox.isEmpty()).isTrue();
    assertThat(parties.book(3).log.after(List.of(Audience.ALL), 0).map(StatementLog.Row::signed))
        .noneMatch(each -> new String(each.statement(), ISO_8859_1).contains("taker alone"));
  }

  @Test
  void aDeedIsRejectedUnlessTheHolderSignsItForTheIslandThatWasOffered() {
    offer(2);
    long generation = offered().generation();
    for (Deed deed :
        List.of(
            new Deed(FARM, generation, generation, "p2", "p3"),
            new Deed(FARM, generation, generation, "p3", "p1"),
            new Deed(FARM, generation + 1, generation + 1, "p2", "p1"),
            new Deed(FARM, generation, 0, "p2", "p1"),
            new Deed(FARM, generation, generation, "p2", "p2"),
            new Deed(Name.of("p2."), generation, generation, "p1", "p1"))) {
      assertThat(parties.book(4).accept("p3", List.of(signed(deed, new byte[0]))))
          .as("%s", deed)
          .isEmpty();
    }
    assertThat(parties.book(4).alarms.active()).singleElement().asString().contains("deed of");
    assertHolderEverywhere("p1");
  }

  @Test
  void anEarlierHolderCannotTakeTheSuffixBackNorAnotherIslandGiveItPapers() {
    offer(2);
    Deed deed = sign(1, 2);
    var _ = parties.book(2).inbox.take();
    long next = deed.generation() + 1;
    byte[] sealed = DeedInbox.seal(parties.book(3).topology().keyring(), deed, PAPERS);
    Statement copy = new Statement("p3", deed.generation(), new Statement.Conveyed(deed, sealed));

    parties
        .book(2)
        .accept("p1", List.of(signed(new Deed(FARM, next, next, "p1", "p1"), new byte[0])));
    parties.book(2).accept("p3", List.of(copy.sign(parties.book(3).topology().keyring())));

    assertThat(parties.book(2).federation().holder(FARM)).isEqualTo("p2");
    assertThat(parties.book(2).inbox.isEmpty()).isTrue();
  }

  @Test
  void aDeedForAnOfferThatWasReplacedMeanwhileStandsUntilItsTakerSignsTheNext() {
    offer(2);
    Title.Offer first = offered();
    parties.cutOff.add("p1");
    parties
        .book(1)
        .convey(Map.of(new Deed(FARM, first.generation(), first.generation(), "p2", "p1"), PAPERS));
    offer(3);
    parties.cutOff.clear();
    parties.passDays(1);
    assertHolderEverywhere("p2");

    sign(2, 3);
    assertHolderEverywhere("p3");
    assertThat(parties.all.values())
        .allMatch(party -> party.federationState().alarms.active().isEmpty());
  }

  @Test
  void allAgreeOnARivalDeedOfAnEarlierHolderAndItsPapersAreNotBelieved() {
    offer(2);
    sign(1, 2);
    offer(3);
    long generation = offered().generation();
    Deed rival = new Deed(FARM, generation, generation, "p3", "p1");
    byte[] sealed = DeedInbox.seal(parties.book(1).topology().keyring(), rival, PAPERS);
    parties.book(0).accept("p1", List.of(signed(rival, sealed)));
    parties.settle();

    assertHolderEverywhere("p3");
    assertThat(parties.book(3).inbox.take().values()).singleElement().isEqualTo(new byte[0]);
  }

  @Test
  void allAgreeOnWhoHasHeldASuffixThoughSomeHearItsFirstDeedLast() {
    offer(2);
    long first = offered().generation();
    offer(3);
    long second = offered().generation();
    parties.book(1).convey(Map.of(new Deed(FARM, first, first, "p2", "p1"), PAPERS));
    parties
        .book(4)
        .accept("p3", List.of(signed(new Deed(FARM, second, second, "p3", "p2"), new byte[0])));
    parties.settle();

    parties.assertAgreed();
  }

  @Test
  void allAgreeOnTwoDeedsThatOneGiverSignedUnderOneGeneration() {
    offer(2);
    long generation = offered().generation();
    var again = new Statement.Offered(FARM, null, new Title.Offer(generation, "p3"), "p1");
    parties
        .book(1)
        .accept(
            "p0",
            List.of(
                new Statement("p0", generation, again).sign(parties.book(0).topology().keyring())));
    parties.settle();

    hearAtBothEnds(
        new Deed(FARM, generation, generation, "p2", "p1"),
        new Deed(FARM, generation, generation, "p3", "p1"));
  }

  @Test
  void allAgreeOnOneOfferThatTwoGiversSigned() {
    offer(2);
    sign(1, 2);
    offer(3);
    long generation = offered().generation();

    hearAtBothEnds(
        new Deed(FARM, generation, generation, "p3", "p1"),
        new Deed(FARM, generation, generation, "p3", "p2"));
  }

  private void hearAtBothEnds(Deed one, Deed other) {
    parties.book(0).accept("p1", List.of(signed(one, new byte[0])));
    parties.book(4).accept("p3", List.of(signed(other, new byte[0])));
    parties.settle();
    parties.assertAgreed();
  }

  @Test
  void anAuthorityTakesASuffixOnlyFromAnIslandThatItRemoves() {
    offer(4);
    sign(1, 4);
    parties.book(0).publish(List.of(new Statement.Terms("p4", null)), parties.now);
    parties.all.remove("p4");
    parties.cutOff.add("p4");
    parties.settle();

    assertHolderEverywhere("p1");
    assertThat(parties.book(1).federation().deeds().of(FARM).giver()).isEqualTo(Deed.NOBODY);
  }

  @Test
  void anExportHasTheDeedsAndOffersAndAPartyThatStartsFromItStillGetsItsPapers(@TempDir Path folder)
      throws IOException {
    offer(2);
    Deed deed = sign(1, 2);
    offer(3);
    offer(4);
    offer(3);
    Federation known = parties.book(0).federation();
    Path file = Files.writeString(folder.resolve("federation.toml"), FederationFile.format(known));
    Federation export = FederationFile.read(file);
    assertThat(export.titles()).isEqualTo(known.titles());

    parties.start("p2", export, CheapCurves.key("p2"));
    parties.passDays(1);
    assertThat(parties.book(2).inbox.take()).containsOnlyKeys(deed);
    parties.assertAgreed();
  }

  private void offer(int taker) {
    parties.now += 1000;
    Stream<Statement.Body> entries =
        Stream.of(1, 2, 3, 4)
            .map(Parties::entry)
            .map(old -> old.name().equals("p" + taker) ? withFarm(old) : old)
            .map(Statement.Terms::of);
    FederationState authority = parties.book(0);
    authority.publish(
        Amendments.giversFirst(authority.federation(), entries.toList()), parties.now);
    parties.settle();
  }

  private static Party withFarm(Party old) {
    List<Name> suffixes = Stream.concat(old.suffixes().stream(), Stream.of(FARM)).toList();
    return new Party(old.name(), old.number(), old.kind(), suffixes, old.keys());
  }

  private Title.Offer offered() {
    return requireNonNull(parties.book(0).federation().title(FARM).newestOffer());
  }

  private Deed sign(int giver, int taker) {
    long generation = offered().generation();
    Deed deed = new Deed(FARM, generation, generation, "p" + taker, "p" + giver);
    parties.book(giver).convey(Map.of(deed, PAPERS));
    parties.settle();
    return deed;
  }

  private Statement.Signed signed(Deed deed, byte[] papers) {
    FederationState giver = requireNonNull(parties.all.get(deed.giver())).federationState();
    return new Statement(deed.giver(), deed.generation(), new Statement.Conveyed(deed, papers))
        .sign(giver.topology().keyring());
  }

  private void assertHolderEverywhere(String holder) {
    assertThat(parties.all.values())
        .allMatch(party -> holder.equals(party.federationState().federation().holder(FARM)));
  }
}
