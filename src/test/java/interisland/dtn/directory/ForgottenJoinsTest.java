package interisland.dtn.directory;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import interisland.base.store.Keyspace;
import interisland.federation.Federation;
import interisland.federation.Party;
import interisland.federation.plan.Contact;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Orders at a headquarters that has forgotten a ship, while the site that knows of it is away. */
class ForgottenJoinsTest {
  private final Directories all = new Directories();

  ForgottenJoinsTest() {
    all.order("hq", new DirectoryCommand.Remove("hq2", false));
    all.stop("hq2");
    addSite("keeper");
    Federation backup = all.known("hq");
    addSite("ship");
    all.cutOff.addAll(List.of("keeper", "ship"));
    all.passDays(1);
    all.start("hq", backup);
    all.replica("hq").entry(() -> all.at("hq").restored());
  }

  @Test
  void aNewSiteNeitherTakesTheShipsNumberNorEndsTheWait() {
    addSite("shop");
    assertThat(all.known("hq").party("shop").number())
        .isNotEqualTo(all.known("ship").party("ship").number());
    assertThat(all.at("hq").mayLackSites()).isTrue();

    assertTheShipReturns();
    assertThat(all.known("hq").islands()).contains("shop");
  }

  @Test
  void aWaitThatAnEarlierReleaseBeganGoesOn() {
    all.replica("hq")
        .entry(() -> all.replica("hq").state.store().delete(Keyspace.DIRECTORY.key(24).toBytes()));
    all.passDays(1);
    assertThat(all.at("hq").mayLackSites()).isTrue();
  }

  @Test
  void aNewPartyNeedsANumberThatIsSurelyFree() {
    long ships = all.known("ship").party("ship").number();
    assertThatThrownBy(() -> all.addParty("hq", Directories.entry("depot", ships, "depot.")))
        .hasMessageContaining("such as " + all.at("hq").status().freeNumber());

    all.addParty("hq", Directories.entry("depot", all.at("hq").status().freeNumber(), "depot."));
    assertTheShipReturns();
  }

  @Test
  void theShipsOwnExportIsTaken() {
    Federation export = all.known("ship");
    Party ship = export.party("ship");
    var file = new Federation(List.of(ship), List.of(), export.versions());
    all.order("hq", new DirectoryCommand.Introduce(file, false, false));

    assertThat(all.known("hq").parties()).contains(ship);
  }

  @Test
  void aNewPlanLeavesTheShipsLink() {
    List<Contact> plan = Directories.link("hq", "keeper");
    all.order("hq", new DirectoryCommand.SetPlan(plan, false));

    assertTheShipReturns();
  }

  private void assertTheShipReturns() {
    all.cutOff.clear();
    all.passDays(1);
    all.passDays(1);
    assertThat(all.at("hq").mayLackSites()).isFalse();
    for (String island : List.of("hq", "ship")) {
      assertThat(all.known(island).contacts()).containsAll(Directories.link("hq", "ship"));
    }
  }

  private void addSite(String name) {
    all.addSite("hq", name);
    all.start(name, all.at("hq").excerptOf(name));
    all.settle();
  }
}
