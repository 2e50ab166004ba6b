package interisland.external.resolver;

import static interisland.tools.lab.RunningLab.contact;
import static interisland.tools.lab.RunningLab.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import interisland.external.xfr.StockServer;
import interisland.tools.lab.RunningLab;
import interisland.tools.lab.Shell;
import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;

/** A real Unbound validates one zone, and another island's hosts learn of that. */
class ValidatedNamesIT {
  @Test
  void anAnswerHasAdOnlyIfEveryPartHadItAndTheResolverIsTrusted() throws IOException {
    List.of("dig", "dnssec-keygen", "dnssec-signzone").forEach(Shell::require);
    try (StockServer unbound = new StockServer(RunningLab.folder("validating-unbound"));
        RunningLab lab = RunningLab.up("validated-names", scenario(unbound))) {
      serve(unbound);
      assertThat(flags(lab, "www.signed.net.")).doesNotContain(" ad");

      lab.command("resolver", "add", ".", unbound.address(), "--trust-ad", "--island=earth").ok();
      lab.command("resolver", "add", ".", unbound.address(), "--min-ttl=20", "--island=earth").ok();
      eventually(() -> assertThat(flags(lab, "www.signed.net.")).contains(" ad"));
      for (String name : List.of("in.signed.net.", "absent.signed.net.")) {
        assertThat(flags(lab, name)).as(name).contains(" ad");
      }
      assertThat(flags(lab, "www.signed.net.", "TLSA", "+noadflag", "+dnssec")).contains(" ad");
      assertThat(flags(lab, "www.signed.net.", "+noadflag")).doesNotContain(" ad");
      for (String name :
          List.of("out.signed.net.", "in.plain.net.", "www.plain.net.", "tharsis.")) {
        assertThat(flags(lab, name)).as(name).doesNotContain(" ad");
      }
      assertThat(lab.dig("tharsis-1", "+short", "in.signed.net."))
          .isEqualTo("www.signed.net.\n192.0.2.1\n");

      assertThat(flags(lab, "out.signed.net.", "CNAME")).contains(" ad");
      assertThat(lab.command("resolver", "list", "--island=earth").ok()).contains("AD is trusted");

      lab.command("resolver", "add", ".", unbound.address(), "--no-trust-ad", "--island=earth")
          .ok();
      eventually(() -> assertThat(flags(lab, "www.signed.net.")).doesNotContain(" ad"));
    }
  }

  private static String flags(RunningLab lab, String... words) {
    var reply = new AtomicReference<String>();
    eventually(
        () -> {
          reply.set(lab.dig("tharsis-1", words));
          assertThat(reply.get()).containsAnyOf("NOERROR", "NXDOMAIN");
        });
    return reply.get().replaceFirst("(?s).*?;; flags:([^;]*);.*", "$1");
  }

  private static String scenario(StockServer unbound) {
    return """
        speed = 20
        [islands.earth]
        nodes = 1
        suffixes = ["earth.", "."]
        zones = ["ZONES/earth.zone"]
        config = {resolvers = [{zone = ".", address = "%s", min_ttl_s = 20}]}
        [islands.tharsis]
        nodes = 1
        suffixes = ["tharsis."]
        zones = ["ZONES/tharsis.zone"]
        """
            .formatted(unbound.address())
        + contact("earth", "tharsis", 0, 100_000, 5);
  }

  private static void serve(StockServer unbound) throws IOException {
    String zone =
        "$TTL 5\n@ SOA ns a 1 60 60 600 5\n@ NS ns\nns A 192.0.2.9\nwww A 192.0.2.1\nin CNAME www.signed.net.\nout CNAME www.plain.net.\n";
    Files.writeString(unbound.folder.resolve("zone"), zone);
    Shell.run(
            "sh",
            "-ec",
            "cd $0; dnssec-keygen -a ED25519 -f KSK signed.net; dnssec-signzone -Sz -o signed.net zone; cp K*.key anchor",
            unbound.folder)
        .ok();
    String source = "auth-zone:\n  name: %s\n  zonefile: %s\n  for-downstream: no\n";
    unbound.runUnbound(
        """
          do-not-query-address: 0.0.0.0/0
          trust-anchor-file: anchor
          trust-anchor-signaling: no
        """
            + source.formatted("signed.net.", "zone.signed")
            + source.formatted("plain.net.", "zone"));
  }
}
