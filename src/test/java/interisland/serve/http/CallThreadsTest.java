package interisland.serve.http;

import static interisland.tools.lab.RunningLab.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import interisland.dns.access.Access;
import interisland.dns.access.Grant;
import interisland.dns.access.Token;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.junit.jupiter.api.Test;

class CallThreadsTest {
  private static final String TOKEN = "t".repeat(16);

  @Test
  void anOrderTakesNoCarrierFromLookupsHoweverManyUpdatesAreUnderWay() throws Exception {
    CompletableFuture<Boolean> ended = new CompletableFuture<>();
    Queue<Boolean> virtual = new ConcurrentLinkedQueue<>();
    Router.Handler tell =
        call -> call.json(200, Map.of("virtual", Thread.currentThread().isVirtual()));
    Router.Handler stay =
        _ -> {
          virtual.add(Thread.currentThread().isVirtual());
          ended.join();
        };
    HttpClient client = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
    try (ApiServer server =
        new ApiServer(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
            Optional.empty(),
            new Access(
                List.of(new Token(TOKEN, Grant.everything("all"))),
                List.of(),
                Access.PRIVATE_NETWORKS),
            List.of(router -> router.get("/v1/admin/export", tell).get(UpdateRoutes.PATH, stay)))) {
      String base = "http://127.0.0.1:" + server.address().getPort();
      HttpRequest.Builder keyed =
          HttpRequest.newBuilder().header("Authorization", "Bearer " + TOKEN);
      var text = HttpResponse.BodyHandlers.ofString();
      for (int i = 0; i < 40; i++) {
        var _ = client.sendAsync(keyed.uri(URI.create(base + UpdateRoutes.PATH)).build(), text);
      }
      eventually(() -> assertThat(virtual).hasSize(40));
      assertThat(virtual).contains(true, false);

      URI export = URI.create(base + "/v1/admin/export");
      assertThat(client.send(keyed.uri(export).build(), text).body()).contains("false");
      assertThat(client.send(HttpRequest.newBuilder(export).build(), text).body()).contains("true");
    } finally {
      ended.complete(true);
      client.shutdownNow();
    }
  }

  @Test
  void aTaskThatFailsEndsItsConnectionAndNotItsThread() throws InterruptedException {
    Queue<String> ended = new ConcurrentLinkedQueue<>();
    CompletableFuture<Thread> thread = new CompletableFuture<>();
    class Failing implements Runnable, AutoCloseable {
      @Override
      public void run() {
        Thread.currentThread().setUncaughtExceptionHandler((_, _) -> ended.add("process"));
        thread.complete(Thread.currentThread());
        throw new IllegalStateException("already released");
      }

      @Override
      public void close() {
        ended.add("connection");
      }
    }
    CallThreads.startVirtual(new Failing());
    thread.join().join();
    assertThat(ended).containsExactly("connection");
  }
}
