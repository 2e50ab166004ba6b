package interisland.dtn.directory;

import static interisland.dtn.directory.Directories.entry;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import interisland.KnownBug;
import interisland.base.codec.Cbor;
import interisland.base.store.Keyspace;
import interisland.dns.Name;
import interisland.federation.Federation;
import interisland.federation.Party;
import interisland.federation.trust.CheapCurves;
import interisland.node.config.FederationFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Orders about parties that come and go. {@link JoinsTest} draws them at random. */
class FleetOrdersTest {
  private final Directories all = new Directories();

  @Test
  void anIslandBehindAFormerSiteHearsOfAJoinThatARetiredKeySigned() {
    addSite("hq", "ship");
    all.addParty("hq", entry("boat", 50, "boat.fleet."));
    Federation before = all.known("hq");
    all.addSite("hq", "shop");
    all.order("hq", new DirectoryCommand.Rotate(CheapCurves.key("next").privateText()));
    all.settle();
    all.order("hq", new DirectoryCommand.Retire(true));
    all.settle();

    all.plan("hq", "boat", "ship", true);
    all.start("boat", before.withContacts(Directories.link("boat", "ship")));
    all.passDays(1);

    assertThat(all.known("boat").parties()).hasSameElementsAs(all.known("hq").parties());
    assertThat(all.alarms("boat")).isEmpty();
  }

  @Test
  void aSiteThatIsFormedFromAnExportMissesTheNamesOfLaterSites() {
    all.addSite("hq", "shop");
    all.start("shop", all.known("hq"));
    all.settle();
    addSite("hq", "depot");

    assertThat(all.at("shop").areas()).containsExactly(Name.of("fleet."));
  }

  @Test
  void soDoesOneThatFormat5LeftUnbriefed() {
    var store = all.replica("hq").state.store();
    byte[] account = Keyspace.DIRECTORY.key(14).text("shop").toBytes();
    all.addSite("hq", "shop");
    store.delete(account);
    all.at("hq").reload();
    all.start("shop", all.known("hq"));
    all.settle();
    assertThat(all.known("shop").excerpt()).isNull();

    store.put(account, Cbor.encode(Map.of("site", "shop")));
    all.at("hq").reload();
    all.settle();
    addSite("hq", "depot");

    assertThat(all.at("shop").areas()).containsExactly(Name.of("fleet."));
  }

  @Test
  void aFormerHeadquartersEndsNoArea() {
    addSite("hq", "old");
    addSite("hq", "ship");
    all.plan("hq", "ship", "hq2", true);
    all.passDays(1);
    remove("old");

    assertThat(all.at("ship").areas()).containsExactly(Name.of("fleet."));
  }

  @Test
  void aRemovedPartysNumberGoesToNoOther() {
    addSite("hq", "old");
    remove("old");

    assertThatThrownBy(() -> all.addParty("hq2", entry("luna", 3)))
        .hasMessageContaining("such as 4");
    all.addParty("hq2", entry("old", 3));
    assertThat(all.known("hq2").party("old")).isNotNull();
  }

  @Test
  void anExportHasTheRetiredNumbersAndThoseOfFormat5(@TempDir Path folder) throws IOException {
    all.replica("hq").state.store().put(Keyspace.DIRECTORY.key(17).u64(3).toBytes(), new byte[0]);
    addSite("hq", "old");
    remove("old");
    Path file = Files.writeString(folder.resolve("f.toml"), FederationFile.format(all.known("hq")));
    all.start("hq2", FederationFile.read(file));

    assertThat(all.at("hq2").status().freeNumber()).isEqualTo(5);
  }

  @Test
  void aPartyThatIsAddedAgainHasNoContacts() {
    addSite("hq", "luna");
    remove("luna");
    all.addParty("hq", entry("luna", 9));
    all.settle();

    assertThat(all.known("hq2").contacts()).isEqualTo(Directories.link("hq", "hq2"));
  }

  @Test
  void aBriefingThatIsReadAgainRevivesNoLink() {
    addSite("hq", "ship");
    addSite("hq", "shop");
    all.plan("hq", "shop", "hq2", true);
    all.settle();
    all.order("ship", new DirectoryCommand.Introduce(fileOf(entry("guest", 9)), false, true));
    all.passDays(1);

    assertThat(all.known("ship").contacts()).hasSameElementsAs(all.known("hq").contacts());
  }

  @Test
  void anOrderCarriesOutALocalEntryOnlyIfItStatesIt() {
    Party greedy = entry("hq2", 2, "hq2.", "depot.hq.");
    all.order("hq", new DirectoryCommand.Introduce(fileOf(greedy), false, true));
    all.addSite("hq", "shop");
    all.addParty("hq", entry("hq", 1, "hq.", "more."));
    all.plan("hq", "shop", "hq", true);
    assertThat(all.known("hq").titles()).allMatch(title -> title.offers().isEmpty());

    all.addParty("hq", greedy);
    all.settle();
    assertThat(all.known("hq2").party("hq2")).isEqualTo(greedy);
    assertThat(all.known("hq2").title(Name.of("depot.hq.")).offers()).hasSize(1);
  }

  @Test
  void aSiteIsRefusedASuffixThatAnotherIslandMustSignOver() {
    all.at("hq").requireFormable(entry("shop", 3, "shop.hq.", "shop.fleet."));

    assertThatThrownBy(() -> all.at("hq").requireFormable(entry("shop", 3, "shop.hq2.")))
        .hasMessageContaining("held by hq2");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aStaleFileOfSeveralPartiesRevivesNoRemovedOne(boolean replaceKeys) {
    addSite("hq", "old");
    addSite("hq", "ship");
    Federation then = all.known("hq");
    var file =
        new Federation(List.of(then.party("old"), then.party("ship")), List.of(), then.versions());
    remove("old");

    assertThatThrownBy(
            () -> all.order("hq", new DirectoryCommand.Introduce(file, replaceKeys, false)))
        .hasMessageContaining("old has been removed");
  }

  @Test
  void allAgreeOnTwoPlansOfOneVersion() {
    addSite("hq", "ship");
    // Versions run ahead of the clock, as they do after it has been set back.
    IntStream.range(0, 99)
        .forEach(
            _ ->
                all.replica("hq")
                    .entry(
                        () ->
                            all.at("hq")
                                .apply(
                                    new DirectoryCommand.SetPlan(
                                        all.known("hq").contacts(), false))));
    all.run(20);
    all.plan("hq", "ship", "hq2", false);
    all.plan("hq2", "ship", "hq", true);
    assertThat(all.known("hq").version("plan")).isEqualTo(all.known("hq2").version("plan"));
    all.passDays(1);

    assertThat(all.known("hq2").contacts()).hasSameElementsAs(all.known("hq").contacts());
  }

  @Test
  @KnownBug("overtaken-offer-waits")
  void theOfferThatStandsIsToTheIslandThatTheEntriesChoose() {
    Name depot = Name.of("depot.hq.");
    addSite("hq", "ship");
    all.cutOff.add("hq2");
    all.addParty("hq", entry("ship", 3, "ship.fleet.", "depot.hq."));
    all.addParty("hq2", entry("hq2", 2, "hq2.", "depot.hq."));
    all.addParty("hq2", entry("hq2", 2, "hq2."));
    all.cutOff.clear();
    all.passDays(1);

    assertThat(all.known("hq").wishes().holder(depot)).isEqualTo("ship");
    assertThat(all.known("hq").title(depot).newestOffer().taker())
        .as("overtaken-offer-waits")
        .isEqualTo("ship");
  }

  private static Federation fileOf(Party party) {
    return new Federation(List.of(party), List.of());
  }

  private void addSite(String at, String name) {
    all.addSite(at, name);
    all.start(name, all.at(at).excerptOf(name));
    all.settle();
  }

  private void remove(String name) {
    all.order("hq", new DirectoryCommand.Remove(name, false));
    all.stop(name);
    all.settle();
  }
}
