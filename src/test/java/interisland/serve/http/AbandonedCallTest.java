package interisland.serve.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import interisland.dns.access.Access;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Changes whose client had given up before the node read them. */
class AbandonedCallTest {
  private static final String LINES =
      "{\"zone\":\"mars\",\"add\":[\"a.mars. 60 A 192.0.2.2\"]}\n".repeat(400);

  @TempDir Path folder;
  private final AtomicBoolean carriedOut = new AtomicBoolean();

  private static byte[] request(String path, String body, int missing) {
    return "POST %s HTTP/1.1\r\nHost: h\r\nConnection: close\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n%s"
        .formatted(path, LiveIsland.TOKEN, body.length() + missing, body)
        .getBytes(UTF_8);
  }

  /** The request and its end wait in the backlog, as at a paused node. */
  private String abandon(String path, String body, int missing) throws IOException {
    InetAddress local = InetAddress.getLoopbackAddress();
    RouteGroup orders =
        router ->
            router.post(
                "/v1/admin/order",
                call -> {
                  if (call.hasBody()) {
                    var _ = call.bytes(1 << 20);
                  }
                  carriedOut.set(true);
                  call.json(200, List.of());
                });
    try (LiveIsland island = new LiveIsland(folder, Optional.empty(), Access.PRIVATE_NETWORKS);
        var port = ApiServer.listen(new InetSocketAddress(local, 0));
        Socket client = new Socket(local, port.socket().getLocalPort())) {
      client.getOutputStream().write(request(path, body, missing));
      client.shutdownOutput();
      try (var _ =
          new ApiServer(
              port, Optional.empty(), island.access, List.of(orders, island.updateRoutes))) {
        return new String(client.getInputStream().readAllBytes(), UTF_8);
      }
    }
  }

  @Test
  void anOrderIsNotCarriedOut() throws IOException {
    assertThat(abandon("/v1/admin/order", "", 0)).contains("closed its connection");
    assertThat(carriedOut).isFalse();
  }

  @Test
  void norIsOneWithALongBody() throws IOException {
    assertThat(abandon("/v1/admin/order", LINES, 0)).contains("closed its connection");
    assertThat(carriedOut).isFalse();
  }

  @Test
  void workThatWaitsLosesItsPermitWhenTheClientLeaves() throws Exception {
    InetAddress local = InetAddress.getLoopbackAddress();
    CompletableFuture<Runnable> permit = new CompletableFuture<>();
    CompletableFuture<Boolean> judged = new CompletableFuture<>();
    Router.Handler waiting =
        call -> {
          permit.complete(call.permit());
          call.json(200, Call.await(judged));
        };
    try (LiveIsland island = new LiveIsland(folder, Optional.empty(), Access.PRIVATE_NETWORKS);
        var port = ApiServer.listen(new InetSocketAddress(local, 0));
        Socket client = new Socket(local, port.socket().getLocalPort());
        var _ =
            new ApiServer(
                port, Optional.empty(), island.access, List.of(all -> all.post("/w", waiting)))) {
      client.getOutputStream().write(request("/w", "", 0));
      permit.get().run();
      client.shutdownOutput();

      assertThatThrownBy(permit.get()::run).hasMessageContaining("closed its connection");
      judged.complete(true);
    }
  }

  @Test
  void updatesAreNotApplied() throws IOException {
    assertThat(abandon(UpdateRoutes.PATH, LINES, 0)).contains("\"applied\":0");
  }

  @ParameterizedTest
  @CsvSource({"true, 0", "false, 12000"})
  void severalBatchesThatWaitedOutAPauseAreAppliedOnlyIfTheirClientStillWaits(
      boolean closed, int applied) throws IOException {
    String body = LINES.repeat(30);
    try (LiveIsland island = new LiveIsland(folder, Optional.empty(), Access.PRIVATE_NETWORKS);
        Socket client =
            new Socket(InetAddress.getLoopbackAddress(), island.server.address().getPort())) {
      island.wakeFromPause();
      client.getOutputStream().write(request(UpdateRoutes.PATH, body, closed ? 1 : 0));
      if (closed) {
        client.shutdownOutput();
      }
      assertThat(new String(client.getInputStream().readAllBytes(), UTF_8))
          .contains("\"applied\":" + applied);
    }
  }

  @ParameterizedTest
  @CsvSource({"true, 0", "false, 12000"})
  void soAreThoseThatWaitedForTheServerToStart(boolean closed, int applied) throws Exception {
    InetAddress local = InetAddress.getLoopbackAddress();
    try (LiveIsland island = new LiveIsland(folder, Optional.empty(), Access.PRIVATE_NETWORKS);
        var port = ApiServer.listen(new InetSocketAddress(local, 0));
        Socket client = new Socket(local, port.socket().getLocalPort());
        var _ =
            new ApiServer(port, Optional.empty(), island.access, List.of(island.updateRoutes))) {
      client.getOutputStream().write(request(UpdateRoutes.PATH, LINES.repeat(30), closed ? 1 : 0));
      if (closed) {
        client.shutdownOutput();
      }
      assertThat(new String(client.getInputStream().readAllBytes(), UTF_8))
          .contains("\"applied\":" + applied);
    }
  }

  @Test
  void unsavedLinesAreDroppedWhenTheBodyBreaksOff() throws IOException {
    assertThat(abandon(UpdateRoutes.PATH, LINES, 9)).contains("broke off", "\"applied\":0");
  }
}
