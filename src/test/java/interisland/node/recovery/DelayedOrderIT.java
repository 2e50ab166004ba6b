package interisland.node.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import interisland.serve.http.Stamps;
import interisland.tools.client.ApiClient;
import interisland.tools.lab.RunningLab;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import org.junit.jupiter.api.Test;

/** An order that the network held up undoes no later order, and no later update of its zone. */
class DelayedOrderIT {
  private static final long STALL_MS = 3000;

  @Test
  void anOrderThatWasHeldUpIsCarriedOutOnlyIfNothingOvertookIt() throws Exception {
    try (Drill drill = Drill.alone("delayed-order", 1)) {
      RunningLab lab = drill.lab();
      ApiClient island = lab.endpoints().client("earth");

      String stamp = stamp(island);
      lab.command("hide", "earth.").ok();
      assertThat(late(lab, stamp, "publish?patterns=earth.").body()).contains("held up");

      stamp = stamp(island);
      drill.add("earth-1", "laptop.earth.");
      assertThat(late(lab, stamp, "zones/remove?zone=earth.&force=true").body())
          .contains("held up");
      assertThat(drill.outcome("earth-1", "laptop.earth.")).isEqualTo("ok");

      assertThat(late(lab, stamp(island), "publish?patterns=earth.").body())
          .contains("\"changed\":true");
    }
  }

  private static String stamp(ApiClient island) throws Exception {
    return island.get(Stamps.PATH).body().path("stamp").asString();
  }

  private static HttpResponse<String> late(RunningLab lab, String stamp, String order)
      throws Exception {
    Thread.sleep(STALL_MS);
    URI url = lab.endpoints().client("earth").servers().getFirst().resolve("/v1/admin/" + order);
    try (HttpClient http = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
      return http.send(
          HttpRequest.newBuilder(url)
              .header("Authorization", "Bearer " + lab.endpoints().token())
              .header(Stamps.HEADER, stamp)
              .POST(HttpRequest.BodyPublishers.noBody())
              .build(),
          HttpResponse.BodyHandlers.ofString());
    }
  }
}
