package interisland.node.admin;

import static interisland.tools.lab.RunningLab.contact;
import static interisland.tools.lab.RunningLab.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import interisland.tools.lab.RunningLab;
import interisland.tools.lab.Shell;
import java.io.IOException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** An operator asks why names do not resolve, what is awaited, and who gave which order. */
class DiagnosisIT {
  @AutoClose private static RunningLab lab;

  @BeforeAll
  static void up() throws IOException {
    lab =
        RunningLab.up(
            "diagnosis",
            """
        [islands.earth]
        nodes = 1
        suffixes = ["earth.", "example.", "unused.", "arpa."]
        zones = ["ZONES/earth.zone", "ZONES/library.earth.zone"]
        [islands.tharsis]
        suffixes = ["tharsis."]
        zones = ["ZONES/tharsis.zone"]
        replicate = ["earth."]
        """
                + contact("earth", "tharsis", 10_000, 1_000_000, 0.05));
  }

  private static Shell.Result at(String island, Object... words) {
    return lab.command(List.of(words), "--island", island);
  }

  private static String explain(String island, String... question) {
    return at(island, "lookup", List.of(question), "--explain").ok();
  }

  @Test
  void aMissIsFollowedFromBeforeItsRequestToItsAnswerAndThenIntoACut() {
    String name = "films.library.earth.";
    at("tharsis", "update", "--zone", "tharsis.", "--add", "films.tharsis. 60 IN CNAME " + name)
        .ok();
    assertThat(explain("tharsis", "films.tharsis."))
        .containsSubsequence(
            "this island's own",
            name,
            "suffix: earth.",
            "island: earth",
            "library.earth.",
            "name by name",
            "no request",
            "subscribe library.earth.");
    assertThat(at("tharsis", "names", "list", "--pending").ok()).doesNotContain(name);

    assertThat(at("tharsis", "lookup", "films.tharsis.").out()).contains("pending");
    eventually(
        () ->
            assertThat(at("tharsis", "names", "list", "--pending").ok())
                .containsPattern(name + " +earth +queued +20"));
    assertThat(at("tharsis", "names", "list", "luna.", "--pending").ok()).doesNotContain(name);
    assertThat(at("tharsis", "names", "list", "--pending", "--limit=0").ok())
        .contains("There are more");
    assertThat(explain("tharsis", name)).contains("awaited from earth", "expected at 20");

    lab.command("lab", "skip", "--to", 10_000).ok();
    eventually(() -> assertThat(explain("tharsis", name)).contains("serial: 1", "It is answered"));
    assertThat(at("tharsis", "names", "list", "--pending").ok()).doesNotContain(name);

    lab.command("lab", "link", "down", "earth", "tharsis").ok();
    assertThat(at("tharsis", "lookup", "new.library.earth.").out()).contains("pending");
    eventually(
        () ->
            assertThat(explain("tharsis", "new.library.earth."))
                .contains("is silent", "ALARM link-silent"));
  }

  @Test
  void eachKindOfDenialHasItsOwnRemedy() {
    assertThat(explain("tharsis", "none.earth."))
        .contains("held whole", "does not exist", "add it at earth");
    assertThat(explain("tharsis", "tharsis.", "CAA"))
        .contains("no record of type CAA", "interisland update");
    assertThat(explain("tharsis", "www.shop.com."))
        .contains("suffix: none", "under no island's suffix", "resolver add");
    assertThat(explain("earth", "a.unused.")).contains("has no zone for the name");
    assertThat(explain("tharsis", "1.0.168.192.in-addr.arpa.", "PTR")).contains("private name");
    at("tharsis", "override", "set", "time.earth.", "A 10.4.0.9").ok();
    assertThat(explain("tharsis", "time.earth."))
        .contains("overridden", "override remove time.earth.");
  }

  @Test
  void aliasesThatLeadToNoRecordsAreNotCalledAnswered() {
    for (String alias :
        List.of(
            "shop.tharsis. 60 CNAME shop.com.",
            "old.tharsis. 60 DNAME tharsis.",
            "ping.tharsis. 60 CNAME pong.tharsis.",
            "pong.tharsis. 60 CNAME ping.tharsis.")) {
      at("tharsis", "update", "--zone", "tharsis.", "--add", alias).ok();
    }
    assertThat(explain("tharsis", "shop.tharsis.")).contains("shop.com. is under no island's");
    assertThat(explain("tharsis", "ping.tharsis.")).contains("aliases loop");
    assertThat(explain("tharsis", "ping.tharsis.", "CNAME")).contains("It is answered");
    assertThat(explain("tharsis", "old.old.tharsis.", "DNAME")).contains("It is answered");
  }

  @Test
  void aNameThatTheResolverDoesNotBringIsListed() throws IOException {
    try (DatagramSocket mute = new DatagramSocket(0, InetAddress.getLoopbackAddress())) {
      at("earth", "resolver", "add", "example.", "127.0.0.1:" + mute.getLocalPort()).ok();
      assertThat(at("earth", "lookup", "www.example.").out()).contains("pending");
      eventually(
          () ->
              assertThat(at("earth", "names", "list", "--pending").ok())
                  .containsPattern("www.example. +earth +failing"));
      assertThat(explain("earth", "www.example."))
          .contains("from the resolver", "no sound reply yet");
      at("earth", "resolver", "remove", "example.").ok();
    }
  }

  @Test
  void aRefusedBodyIsNotQuotedAmongTheOrders() throws IOException {
    String bearer = "Authorization: Bearer " + lab.endpoints().token();
    String path = "/v1/admin/zones/add?zone=slip.earth.";
    assertThat(lab.curl("earth-1", path, "-H", bearer, "--data-binary", "hushhush").status())
        .isEqualTo(400);
    eventually(
        () -> assertThat(at("earth", "orders").ok()).containsPattern("slip.earth. +refused: "));
    assertThat(at("earth", "orders").ok()).doesNotContain("hushhush");
  }

  @Test
  void ordersAndRefusalsOutliveTheGatewayThatTookThem() throws IOException {
    at("tharsis-1", "zone", "set", "tharsis.", "--stale-after", 999).ok();
    assertThat(at("tharsis-1", "zone", "remove", "none.tharsis.").status()).isOne();
    assertThat(lab.curl("tharsis-1", "/v1/admin/hide?patterns=stranger.", "-X", "POST").status())
        .isEqualTo(401);
    eventually(() -> assertThat(at("tharsis-2", "orders").ok()).contains("refused"));
    lab.command("lab", "kill", "tharsis-1").ok();
    eventually(
        () ->
            assertThat(at("tharsis-2", "orders").ok())
                .containsPattern(
                    "Z +lab +127.0.0.1 +zones/set zone=tharsis. stale_after_s=999 +done")
                .containsPattern("zones/remove zone=none.tharsis. +refused: ")
                .doesNotContain("stranger", lab.endpoints().token()));
    assertThat(at("tharsis-2", "orders", "--limit=1").ok())
        .contains("zones/remove")
        .doesNotContain("zones/set");
    lab.restart("tharsis-1");
  }
}
