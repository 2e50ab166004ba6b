package interisland.serve.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import interisland.dns.Name;
import interisland.dns.access.Access;
import interisland.tools.client.ApiClient;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Updates that the network held up, whose client's close has not reached the node. */
class StampsTest {
  private static final long STALL_MS = 2600;
  private static final String ADD = "{\"zone\":\"mars\",\"add\":[\"a.mars. 60 A 192.0.2.2\"]}\n";
  private static final String DELETE = ADD.replace("add", "delete");

  private LiveIsland island;
  private ApiClient client;

  @BeforeEach
  void start(@TempDir Path folder) throws IOException {
    island = new LiveIsland(folder, Optional.empty(), Access.PRIVATE_NETWORKS);
    URI server = URI.create("http://127.0.0.1:" + island.server.address().getPort());
    client = new ApiClient(List.of(server)).withToken(LiveIsland.TOKEN);
  }

  @AfterEach
  void stop() throws IOException {
    island.close();
  }

  @Test
  void aLateCallDoesNotUndoALaterChangeThoughThatChangedNothing() throws IOException {
    String reply = send(stamp(), () -> stall(DELETE), "", () -> {}, ADD);

    assertThat(reply).contains("409", Stamps.OVERTAKEN, "\"applied\":0");
    assertThat(hasName()).isFalse();
  }

  @Test
  void norDoesOneWhoseBodyStalls() throws IOException {
    assertThat(send(stamp(), () -> {}, ADD, () -> stall(DELETE), ADD)).contains("\"applied\":0");
    assertThat(hasName()).isFalse();
  }

  @Test
  void norOneWithoutAStampThatStallsInItsBodyOrBeforeItsHead() throws IOException {
    assertThat(send("", () -> {}, ADD, () -> stall(DELETE), ADD))
        .startsWith("HTTP/1.1 503")
        .contains(Stamps.OVERTAKEN);
    try (Socket socket = connect()) {
      stall(DELETE);
      socket.getOutputStream().write((head("", ADD.length()) + ADD).getBytes(UTF_8));
      assertThat(new String(socket.getInputStream().readAllBytes(), UTF_8))
          .contains(Stamps.OVERTAKEN);
    }
    assertThat(hasName()).isFalse();
  }

  @Test
  void oneWithoutAStampIsJudgedByItsOwnNames() throws IOException {
    Runnable other = () -> stall(ADD.replace("a.mars", "b.mars"));

    assertThat(send("", () -> {}, ADD, other, ADD)).contains("\"applied\":2");
  }

  @Test
  void norDoTheLaterBatchesOfALongOne() throws IOException {
    String first = ADD.repeat(5000);
    Runnable onceSaved =
        () -> {
          while (!hasName()) {
            pause(10);
          }
          pause(500);
          stall(DELETE);
        };

    assertThat(send(stamp(), () -> {}, first + ADD, onceSaved, ADD)).contains("\"applied\":5000");
    assertThat(hasName()).isFalse();
  }

  @Test
  void norDoesOneThatTricklesIn() throws IOException {
    try (Socket socket = begin(stamp(), ADD.length())) {
      for (int i = 0; i < ADD.length(); i++) {
        socket.getOutputStream().write(ADD.charAt(i));
        pause(STALL_MS / ADD.length() + 1);
        if (i == 3) {
          update(DELETE);
        }
      }
      assertThat(new String(socket.getInputStream().readAllBytes(), UTF_8))
          .contains(Stamps.OVERTAKEN);
    }
    assertThat(hasName()).isFalse();
  }

  @Test
  void norOneThatArrivesWhileItsStampHolds() throws IOException {
    assertThat(send(stamp(), () -> update(DELETE), "", () -> {}, ADD)).contains(Stamps.OVERTAKEN);
  }

  @Test
  void butOneOfOtherNamesNeedsNoRenewal() throws IOException {
    Runnable other = () -> update(ADD.replace("a.mars", "b.mars"));

    assertThat(send(stamp(), other, "", () -> {}, ADD)).contains("\"applied\":1");
  }

  @ParameterizedTest
  @CsvSource({"b, true", "a, false"})
  void norDoesALargeBatchOfOtherNames(String changed, boolean saved) throws IOException {
    String stamp = stamp();
    update(DELETE.replace("a.mars", changed + ".mars"));

    String body = lines(4999) + ADD;
    try (Socket socket = begin(stamp, body.length())) {
      socket.getOutputStream().write(body.getBytes(UTF_8));
      assertThat(new String(socket.getInputStream().readAllBytes(), UTF_8))
          .contains(saved ? "\"applied\":5000" : Stamps.OVERTAKEN);
    }
    assertThat(hasName()).isEqualTo(saved);
  }

  @Test
  void norOneThatIsHeldBrieflyOnItsWayIntoTheLog() throws IOException {
    CompletableFuture<Boolean> held = new CompletableFuture<>();
    island.delays.add(held);
    try (Socket socket = begin(stamp(), ADD.length())) {
      socket.getOutputStream().write(ADD.getBytes(UTF_8));
      updateWhileHeld(held);

      assertThat(new String(socket.getInputStream().readAllBytes(), UTF_8))
          .contains(Stamps.OVERTAKEN);
    }
    assertThat(hasName()).isFalse();
  }

  private void updateWhileHeld(CompletableFuture<Boolean> held) {
    while (!island.delays.isEmpty()) {
      pause(10);
    }
    update(DELETE);
    held.complete(true);
  }

  /** The close lies behind the unread batches, and the first of them is slow to be saved. */
  @ParameterizedTest
  @CsvSource({"true, 0", "true, 10000", "false, 0", "false, 10000"})
  void aLongUploadWithoutAStampUndoesAChangeOnlyIfItsClientIsThere(boolean killed, int before)
      throws IOException {
    CompletableFuture<Boolean> firstBatch = new CompletableFuture<>();
    island.delays.add(firstBatch);
    String body = lines(before) + ADD + lines(30_000 - before);
    try (Socket socket = begin("", body.length() + (killed ? 1 : 0))) {
      var _ =
          CompletableFuture.runAsync(
              () -> {
                try {
                  socket.getOutputStream().write(body.getBytes(UTF_8));
                  if (killed) {
                    socket.shutdownOutput();
                  }
                } catch (IOException e) {
                  throw new AssertionError(e);
                }
              },
              Thread::startVirtualThread);
      updateWhileHeld(firstBatch);

      assertThat(new String(socket.getInputStream().readAllBytes(), UTF_8))
          .contains(killed ? "\"error\"" : "\"applied\":30001");
    }
    assertThat(hasName()).isEqualTo(!killed);
  }

  @Test
  void aClientThatGivesUpWaitsUntilItsStampHasRunOut() {
    long began = System.nanoTime();
    ApiClient.Body broken =
        _ -> {
          throw new IOException("gone");
        };

    assertThatThrownBy(() -> client.post(UpdateRoutes.PATH, broken)).hasMessage("gone");
    assertThat((System.nanoTime() - began) / 1_000_000)
        .isGreaterThanOrEqualTo(Stamps.patienceMs(0));
  }

  @Test
  void aLateCallIsAppliedIfOnlyItHasChangedTheZone() throws IOException {
    String half = ADD.repeat(7000);
    Runnable idle = () -> pause(STALL_MS);

    assertThat(send(stamp(), idle, half, idle, half)).contains("\"applied\":14000");
  }

  @Test
  void aSlowUploadGetsIntoABusyZone() throws IOException {
    String padding = " ".repeat(1 << 20) + "\n";
    ApiClient.Body slow =
        out -> {
          for (int i = 0; i < 8; i++) {
            out.write((ADD + padding).getBytes(UTF_8));
            update(DELETE);
            pause(500);
          }
        };

    assertThat(client.post(UpdateRoutes.PATH, slow).body().path("applied").asInt()).isEqualTo(8);
  }

  @Test
  void clientsThatChangeOneNameAtOnceAllSucceed() {
    List<CompletableFuture<Void>> clients =
        Stream.generate(
                () ->
                    CompletableFuture.runAsync(
                        () ->
                            IntStream.range(0, 25).forEach(i -> update(i % 2 == 0 ? ADD : DELETE)),
                        Thread::startVirtualThread))
            .limit(8)
            .toList();

    assertThat(clients.stream().filter(each -> each.handle((_, e) -> e != null).join()).count())
        .isZero();
  }

  @Test
  void aClientThatStillWaitsSendsItsChangeAgain() throws IOException {
    ApiClient.Body stalling =
        out -> {
          out.write(ADD.getBytes(UTF_8));
          out.flush();
          pause(500);
          stall(DELETE);
        };

    assertThat(client.post(UpdateRoutes.PATH, stalling).body().path("applied").asInt()).isOne();
    assertThat(hasName()).isTrue();
  }

  @Test
  void aStampOfAnotherEpochIsOlderThanEveryChange() throws IOException {
    String stamp = "9" + stamp();

    assertThat(send(stamp, () -> {}, "", () -> {}, ADD)).contains(Stamps.OVERTAKEN);
  }

  @Test
  void aBadStampIsRefused() {
    ApiClient other = new ApiClient(client.servers()).withHeader(Stamps.HEADER, "soon");

    assertThatThrownBy(() -> other.post(UpdateRoutes.PATH, ADD.getBytes(UTF_8)))
        .hasMessageContaining("needs a stamp from /v1/stamp");
  }

  private static String lines(int count) {
    return IntStream.range(0, count)
        .mapToObj(i -> ADD.replace("a.mars", "h" + i + ".mars"))
        .collect(Collectors.joining());
  }

  private String stamp() throws IOException {
    return client.get(Stamps.PATH).body().path("stamp").asString();
  }

  /** Sends a call whose head and last part each wait for something. */
  private String send(String stamp, Runnable before, String first, Runnable between, String last)
      throws IOException {
    before.run();
    try (Socket socket = begin(stamp, first.length() + last.length())) {
      socket.getOutputStream().write(first.getBytes(UTF_8));
      pause(500);
      between.run();
      socket.getOutputStream().write(last.getBytes(UTF_8));
      return new String(socket.getInputStream().readAllBytes(), UTF_8);
    }
  }

  private Socket begin(String stamp, int length) throws IOException {
    Socket socket = connect();
    socket.getOutputStream().write(head(stamp, length).getBytes(UTF_8));
    return socket;
  }

  private Socket connect() throws IOException {
    return new Socket(InetAddress.getLoopbackAddress(), island.server.address().getPort());
  }

  private static String head(String stamp, int length) {
    String stamped = stamp.isEmpty() ? "" : Stamps.HEADER + ": " + stamp + "\r\n";
    return "POST %s HTTP/1.1\r\nHost: h\r\nConnection: close\r\nAuthorization: Bearer %s\r\n%sContent-Length: %d\r\n\r\n"
        .formatted(UpdateRoutes.PATH, LiveIsland.TOKEN, stamped, length);
  }

  private void stall(String meanwhile) {
    pause(STALL_MS);
    update(meanwhile);
  }

  private void update(String line) {
    try {
      var _ = client.post(UpdateRoutes.PATH, line.getBytes(UTF_8));
    } catch (IOException e) {
      throw new AssertionError(e);
    }
  }

  private static void pause(long millis) {
    for (long end = System.nanoTime() + millis * 1_000_000; System.nanoTime() - end < 0; ) {
      LockSupport.parkNanos(end - System.nanoTime());
    }
  }

  private boolean hasName() {
    return !island.latest().zones().get(Name.of("mars.")).at(Name.of("a.mars.")).isEmpty();
  }
}
