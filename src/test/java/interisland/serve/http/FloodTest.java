package interisland.serve.http;

import static interisland.tools.lab.RunningLab.eventually;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import interisland.base.codec.ByteWriter;
import interisland.base.heap.HeapBudget;
import interisland.dns.access.Access;
import interisland.dns.access.Grant;
import interisland.dns.access.Network;
import interisland.dns.access.Token;
import java.io.BufferedReader;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** What a client without a token can make the HTTP port hold. */
class FloodTest {
  /** Leaves 8 MiB for the connections of each standing, and 1.5 MiB for an outsider's calls. */
  private static final long HEAP_BYTES = 192 << 20;

  private static final String TOKEN = "t".repeat(16);
  private static final String INSIDER = "127.0.0.1";
  private static final String OUTSIDER = "127.0.0.9";
  private static final int DATA = 0;
  private static final int HEADERS = 1;
  private static final int RESET = 3;
  private static final int SETTINGS = 4;
  private static final int PING = 6;
  private static final int WINDOW_UPDATE = 8;
  private static final int END_STREAM = 1;
  private static final int END_HEADERS = 4;

  private final CompletableFuture<Boolean> ended = new CompletableFuture<>();
  private final CompletableFuture<BooleanSupplier> waiting = new CompletableFuture<>();
  private final List<Socket> sockets = new ArrayList<>();
  private final ApiServer server =
      new ApiServer(
          ApiServer.listen(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0)),
          Optional.empty(),
          new Access(
              List.of(new Token(TOKEN, Grant.everything("all"))),
              List.of(),
              List.of(Network.of(INSIDER))),
          List.of(
              router ->
                  router
                      .get("/healthz", call -> call.json(200, Map.of()))
                      .get("/open", call -> call.json(200, Map.of()))
                      .get("/endless", FloodTest::endless)
                      .get("/attend", this::attend)
                      .post("/wait", _ -> ended.join())),
          new HeapBudget(HEAP_BYTES));

  FloodTest() throws IOException {}

  private static void endless(Call call) throws IOException {
    for (var out = call.stream("text/plain"); ; ) {
      out.write(new byte[1 << 16]);
    }
  }

  private void attend(Call call) throws IOException {
    call.attend(
        wanted -> {
          waiting.complete(wanted);
          return ended;
        },
        Duration.ofMinutes(5));
    call.json(200, Map.of());
  }

  @AfterEach
  void stop() throws IOException {
    ended.complete(true);
    for (Socket socket : sockets) {
      socket.close();
    }
    server.close();
  }

  private Socket connect(String from) throws IOException {
    InetSocketAddress to = server.address();
    sockets.add(new Socket(to.getAddress(), to.getPort(), InetAddress.ofLiteral(from), 0));
    sockets.getLast().setSoTimeout(20_000);
    return sockets.getLast();
  }

  private static byte[] frame(int type, int flags, int stream, byte[] body) {
    return new ByteWriter()
        .u8(0)
        .u16(body.length)
        .u8(type)
        .u8(flags)
        .u32(stream)
        .raw(body)
        .finish();
  }

  private static ByteWriter preface(int window) {
    return new ByteWriter()
        .raw("PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n".getBytes(US_ASCII))
        .raw(frame(SETTINGS, 0, 0, new ByteWriter().u16(4).u32(window).finish()));
  }

  /** A POST announces a body. */
  private static byte[] call(int stream, String method, String path, String... authorization) {
    ByteWriter fields = new ByteWriter();
    fields.u8(0).text(":method").text(method).u8(0).text(":scheme").text("http");
    fields.u8(0).text(":authority").text("gateway").u8(0).text(":path").text(path);
    boolean body = method.equals("POST");
    fields.u8(0).text("content-length").text(body ? "100000" : "0");
    for (String value : authorization) {
      fields.u8(0).text("authorization").text(value);
    }
    return frame(HEADERS, END_HEADERS | (body ? 0 : END_STREAM), stream, fields.finish());
  }

  /** Sends frames and then pings, and says whether the server has read them all and stays. */
  private static boolean survives(Socket socket, byte[] frames) throws IOException {
    try {
      socket.getOutputStream().write(frames);
      DataInputStream in = new DataInputStream(socket.getInputStream());
      for (int pings = 0; pings < 2; pings++) {
        socket.getOutputStream().write(frame(PING, 0, 0, new byte[8]));
        for (int type = -1; type != PING; ) {
          int head = in.readInt();
          type = head & 0xff;
          in.skipNBytes(5 + (head >>> 8));
        }
      }
      return true;
    } catch (EOFException | SocketException closed) {
      return false;
    }
  }

  /** How many of 20 connections with 100 such calls each are left open. */
  private int survivors(int window, String method, String path) throws IOException {
    ByteWriter calls = preface(window);
    for (int stream = 1; stream < 200; stream += 2) {
      calls.raw(call(stream, method, path));
    }
    Socket host = connect(INSIDER);
    Socket operator = connect(OUTSIDER);
    assertThat(status(operator, TOKEN)).isEqualTo(200);
    List<Socket> flood = new ArrayList<>();
    while (flood.size() < 20) {
      flood.add(connect(OUTSIDER));
      var _ = survives(flood.getLast(), calls.toBytes());
    }
    int left = 0;
    for (Socket socket : flood) {
      left += survives(socket, new byte[0]) ? 1 : 0;
    }
    assertThat(status(host, "")).isEqualTo(200);
    assertThat(status(operator, TOKEN)).isEqualTo(200);
    return left;
  }

  private static int status(Socket socket, String token) throws IOException {
    String request =
        "HEAD /open HTTP/1.1\r\nHost: h\r\nAuthorization: Bearer " + token + "\r\n\r\n";
    socket.getOutputStream().write(request.getBytes(US_ASCII));
    var in = new BufferedReader(new InputStreamReader(socket.getInputStream(), US_ASCII));
    int status = Integer.parseInt(in.readLine().substring(9, 12));
    while (!in.readLine().isEmpty()) {}
    return status;
  }

  @Test
  void aRefusedUploadOfUnknownLengthIsReadAndNotReset() throws IOException {
    ByteWriter fields = new ByteWriter();
    fields.u8(0).text(":method").text("POST").u8(0).text(":scheme").text("http");
    fields.u8(0).text(":authority").text("gateway").u8(0).text(":path").text("/open");
    ByteWriter frames = preface(65_535).raw(frame(HEADERS, END_HEADERS, 1, fields.finish()));
    Socket socket = connect(INSIDER);
    socket.getOutputStream().write(frames.toBytes());
    DataInputStream in = new DataInputStream(socket.getInputStream());
    // The stream's window is reopened again and again only if its body is read.
    for (int rounds = 0; rounds < 50; ) {
      int head = in.readInt();
      int type = head & 0xff;
      int flags = in.readUnsignedByte();
      boolean reopened = in.readInt() == 1 && type == WINDOW_UPDATE;
      rounds += reopened ? 1 : 0;
      in.skipNBytes(head >>> 8);
      assertThat(type).isNotEqualTo(RESET);
      for (int i = 0; (reopened || (type == DATA && flags == END_STREAM)) && i < 7; i++) {
        socket.getOutputStream().write(frame(DATA, 0, 1, new byte[10_000]));
      }
    }
  }

  private void awaitUnwanted() {
    eventually(() -> assertThat(waiting.join().getAsBoolean()).isFalse());
  }

  @Test
  void aWaitLearnsThatItsClientHasHungUpAfterSomeLastBytes() throws IOException {
    Socket socket = connect(INSIDER);
    socket.getOutputStream().write("GET /attend HTTP/1.1\r\nHost: h\r\n\r\n".getBytes(US_ASCII));
    assertThat(waiting.join().getAsBoolean()).isTrue();
    socket.getOutputStream().write(new byte[24]);
    socket.close();
    awaitUnwanted();
  }

  @Test
  void aWaitLearnsThatItsStreamWasCancelled() throws IOException {
    Socket socket = connect(INSIDER);
    assertThat(survives(socket, preface(65_535).raw(call(1, "GET", "/attend")).toBytes())).isTrue();
    assertThat(waiting.join().getAsBoolean()).isTrue();
    assertThat(survives(socket, cancel(1))).isTrue();
    awaitUnwanted();
  }

  private static byte[] cancel(int stream) {
    return frame(RESET, 0, stream, new ByteWriter().u32(8).finish());
  }

  @Test
  void cancelledCallsDoNotEndTheirConnection() throws IOException {
    Socket socket = connect(INSIDER);
    ByteWriter frames = preface(65_535);
    for (int stream = 1; stream < 2000; stream += 2) {
      frames.raw(call(stream, "GET", "/open")).raw(cancel(stream));
    }
    assertThat(survives(socket, frames.toBytes())).isTrue();
  }

  @Test
  void refusedCallsWhoseBodiesNeverComeAreBounded() throws IOException {
    assertThat(survivors(65_535, "POST", "/open")).isBetween(1, 2);
  }

  @Test
  void refusalsThatAreNeverReadAreBounded() throws IOException {
    assertThat(survivors(0, "GET", "/open")).isBetween(1, 2);
  }

  @Test
  void soAreTheMachinesOwnHealthChecks() throws IOException {
    assertThat(survivors(0, "GET", "/healthz")).isBetween(1, 2);
  }

  @Test
  void soAreJettysOwnRefusals() throws IOException {
    assertThat(survivors(0, "GET", "/a//%2e%2e/b")).isBetween(1, 2);
  }

  @Test
  void aCallPastItsAddressesShareIsToldSo() throws IOException {
    ByteWriter calls = preface(65_535);
    for (int stream = 1; stream < 120; stream += 2) {
      calls.raw(call(stream, "POST", "/wait"));
    }
    assertThat(survives(connect(OUTSIDER), calls.toBytes())).isTrue();
    assertThat(status(connect(OUTSIDER), "")).isEqualTo(429);
    assertThat(status(connect(OUTSIDER), TOKEN)).isEqualTo(200);
  }

  @Test
  void aBodyIsChargedByItsFramesAndNotOnlyByItsSize() throws IOException {
    for (int frameBytes : List.of(10_000, 1)) {
      ByteWriter frames = preface(65_535).raw(call(1, "POST", "/wait"));
      for (int sent = 0; sent < 60_000; sent += frameBytes) {
        frames.raw(frame(DATA, 0, 1, new byte[frameBytes]));
      }
      assertThat(survives(connect(OUTSIDER), frames.toBytes())).isEqualTo(frameBytes > 1);
    }
  }

  @Test
  void framesThatQueueBehindAStalledReplyAreBounded() throws IOException {
    Socket socket = connect(OUTSIDER);
    ByteWriter start = preface(1 << 30).raw(call(1, "GET", "/endless"));
    start.raw(frame(WINDOW_UPDATE, 0, 0, new ByteWriter().u32(1 << 30).finish()));
    socket.getOutputStream().write(start.toBytes());
    ByteWriter updates = new ByteWriter();
    while (updates.size() < 1 << 20) {
      updates.raw(frame(WINDOW_UPDATE, 0, 0, new ByteWriter().u32(1).finish()));
    }
    assertThatThrownBy(
            () -> {
              for (int i = 0; i < 64; i++) {
                socket.getOutputStream().write(updates.toBytes());
              }
            })
        .isInstanceOf(SocketException.class);
  }

  @Test
  void unfinishedHeadersAreBounded() throws IOException {
    byte[] begun = ("GET /open HTTP/1.1\r\n" + "a:\r\n".repeat(4000)).getBytes(US_ASCII);
    Socket host = connect(INSIDER);
    Socket first = connect(OUTSIDER);
    first.getOutputStream().write(begun);
    for (int i = 0; i < 100; i++) {
      connect(OUTSIDER).getOutputStream().write(begun, 0, begun.length - 1000);
    }
    assertThat(first.getInputStream().read()).isEqualTo(-1);
    assertThat(status(host, "")).isEqualTo(200);
  }

  @Test
  void anIdleConnectionIsNotChargedForABodyThatWasRead() throws IOException {
    String request =
        "POST /open HTTP/1.1\r\nHost: h\r\nContent-Length: 7000\r\n\r\n" + "a".repeat(7000);
    List<Socket> hosts = new ArrayList<>();
    while (hosts.size() < 100) {
      hosts.add(connect(INSIDER));
      hosts.getLast().getOutputStream().write(request.getBytes(US_ASCII));
      InputStream reply = hosts.getLast().getInputStream();
      for (int next = 0; next != '}'; next = reply.read()) {
        assertThat(next).isNotNegative();
      }
      assertThat(reply.read()).isEqualTo('\n');
    }
    for (Socket host : hosts) {
      assertThat(status(host, "")).isEqualTo(200);
    }
  }

  @Test
  void aBurstOfCallsWithATokenIsRefusedAndNotCutOff() throws IOException {
    ByteWriter calls = preface(65_535);
    for (int stream = 1; stream < 200; stream += 2) {
      calls.raw(call(stream, "POST", "/wait", "Bearer " + TOKEN));
    }
    List<Socket> burst = new ArrayList<>();
    while (burst.size() < 14) {
      burst.add(connect(INSIDER));
      assertThat(survives(burst.getLast(), calls.toBytes())).isTrue();
    }
    for (Socket socket : burst) {
      assertThat(survives(socket, new byte[0])).isTrue();
    }
  }
}
