package interisland.serve.http;

import static org.assertj.core.api.Assertions.assertThat;

import interisland.base.heap.HeapBudget;
import interisland.dns.access.Access;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ListingsTest {
  private static final long HEAP_BYTES = 256 << 20;
  private static final String ROW = "x".repeat(1000);

  @Test
  void fewAreMadeAtATimeAndAllAreAnswered() throws IOException {
    AtomicInteger making = new AtomicInteger();
    AtomicInteger most = new AtomicInteger();
    List<HttpResponse<String>> replies =
        get(
            Listings.AT_ONCE + 20,
            call -> {
              most.accumulateAndGet(making.incrementAndGet(), Math::max);
              LockSupport.parkNanos(20_000_000);
              making.decrementAndGet();
              call.json(200, List.of());
            });
    assertThat(replies).allMatch(reply -> reply.statusCode() == 200);
    assertThat(most).hasValueLessThanOrEqualTo(Listings.AT_ONCE);
  }

  @Test
  void oneWithNoEndIsRefusedOnceItHasUsedItsShare() throws IOException {
    AtomicInteger made = new AtomicInteger();
    var reply =
        get(
                1,
                call ->
                    call.json(200, Stream.generate(() -> made.incrementAndGet() + ROW).iterator()))
            .getFirst();
    assertThat(reply.statusCode()).isEqualTo(429);
    assertThat(reply.body()).contains("memory");
    assertThat(made.longValue() * ROW.length()).isLessThanOrEqualTo(HEAP_BYTES / 8);
  }

  @Test
  void rowsThatAreStreamedMayPassIt() throws IOException {
    int rows = (int) (HEAP_BYTES / 6 / ROW.length());
    var reply =
        get(1, call -> call.rows(Stream.generate(() -> ROW).limit(rows).iterator())).getFirst();
    assertThat(reply.body().length()).isEqualTo(rows * (ROW.length() + 3) + 2);
  }

  private static List<HttpResponse<String>> get(int calls, Router.Handler handler)
      throws IOException {
    try (ApiServer server =
            new ApiServer(
                ApiServer.listen(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0)),
                Optional.empty(),
                new Access(List.of(), List.of(), Access.PRIVATE_NETWORKS),
                List.of(router -> router.get("/list", handler)),
                new HeapBudget(HEAP_BYTES));
        HttpClient client = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
      URI uri = URI.create("http://127.0.0.1:" + server.address().getPort() + "/list");
      return Stream.generate(
              () ->
                  client.sendAsync(
                      HttpRequest.newBuilder(uri).build(), HttpResponse.BodyHandlers.ofString()))
          .limit(calls)
          .toList()
          .stream()
          .map(CompletableFuture::join)
          .toList();
    }
  }
}
