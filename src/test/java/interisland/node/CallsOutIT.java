package interisland.node;

import static interisland.node.SealedSite.NODE;
import static interisland.node.SealedSite.PRIVATE;
import static interisland.node.SealedSite.PUBLIC;
import static interisland.tools.lab.RunningLab.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import interisland.tools.lab.Shell;
import java.nio.file.Files;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

/**
 * An island contacts only addresses that its operator names. Nothing else listens in its namespace,
 * so the kernel counts whatever it sends unasked.
 */
class CallsOutIT {
  private static final Pattern UNWANTED =
      Pattern.compile("(?m)^(?:Ip6?OutNoRoutes|Udp6?NoPorts|TcpAttemptFails) +(\\d+)");

  @Test
  void addressesInZonesAndQueriesAreNeverContacted() throws Exception {
    Shell.require("nstat");
    SealedSite site = new SealedSite("calls-out");
    try {
      site.start(false);
      long failedPolls = count(site, Pattern.compile("(?m)^TcpAttemptFails +(\\d+)"));
      String token = Files.readString(site.folder.resolve("operator.token")).strip();
      String zone =
          """
          $ORIGIN farm.earth.
          $TTL 60
          @ SOA ns admin 1 1 1 60 60
          @ NS ns
          @ NS ns.example.
          ns A %s
          child NS ns
          alias CNAME www.example.
          """
              .formatted(PRIVATE);
      assertThat(
              site.call(
                      NODE,
                      token,
                      "POST",
                      "/v1/admin/zones/add?zone=farm.earth.",
                      "--data-binary",
                      zone)
                  .status())
          .isEqualTo(200);
      String update =
          "{\"zone\":\"farm.earth.\",\"add\":[\"ns.farm.earth. 60 A %s\"]}".formatted(PUBLIC);
      assertThat(site.call(NODE, token, "POST", "/v1/updates", "-d", update).status())
          .isEqualTo(200);
      for (String name : List.of("x.child.farm.earth.", "alias.farm.earth.", "www.example.")) {
        assertThat(site.dig(PRIVATE, name)).contains("status:");
        assertThat(site.call(PRIVATE, "", "GET", "/v1/lookup?type=A&name=" + name).status())
            .isPositive();
      }
      assertThat(site.dig(PRIVATE, "+opcode=notify", "farm.earth.", "SOA")).contains("status:");
      Thread.sleep(3000); // three times the zone's refresh
      assertThat(count(site, UNWANTED)).isEqualTo(failedPolls);

      site.call(NODE, token, "POST", "/v1/admin/secondaries/add?address=" + PRIVATE + ":53");
      eventually(
          () ->
              assertThat(count(site, UNWANTED))
                  .as("a named one is counted")
                  .isGreaterThan(failedPolls));
    } finally {
      site.stop();
    }
  }

  private static long count(SealedSite site, Pattern counters) {
    return counters
        .matcher(site.run("nstat", "-asz").ok())
        .results()
        .mapToLong(match -> Long.parseLong(match.group(1)))
        .sum();
  }
}
