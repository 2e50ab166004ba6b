package interisland.serve.http;

import interisland.base.health.Refusal;
import interisland.dns.access.Access;
import interisland.dns.access.Grant;
import interisland.origin.update.LastChanges;
import interisland.serve.Standing;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.InetAddress;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.Response;
import org.eclipse.jetty.util.Callback;
import org.jspecify.annotations.Nullable;

/** One HTTP request and its reply. The handler's thread owns it. */
public final class Call implements AutoCloseable {
  /** How long a call waits for the island before it fails as unavailable. */
  public static final Duration PATIENCE = Duration.ofSeconds(10);

  public static final int MAX_JSON_BYTES = 16 << 20;

  /** A client that sends or reads nothing for this long, while it is waited for, is cut off. */
  static final Duration SILENCE = Duration.ofSeconds(30);

  /** How often a long wait looks whether its client is still there. */
  private static final Duration LOOK = Duration.ofSeconds(1);

  /** What any call is taken to hold: its thread, its headers, its buffers and a small reply. */
  private static final int CALL_BYTES = 32 << 10;

  /** Each header and parameter past the usual number counts as this much more. */
  private static final int ITEM_BYTES = 128;

  /** A stream, its request and its refusal. */
  private static final int REFUSED_BYTES = 6 << 10;

  private static final int USUAL_ITEMS = 32;

  private final Request request;
  private final Traffic traffic;
  private final Caller caller;
  private final RequestBody body;
  final Reply reply;
  private final Budget.Share share;
  private final Presence presence;
  private @Nullable QueryParameters parameters;
  private Stamps.@Nullable Watch watch;
  private Optional<Refusal> refused = Optional.empty();

  Call(Request request, Response response, Access access, Budget budget, Traffic traffic) {
    this.traffic = traffic;
    this.request = request;
    presence = new Presence(request);
    caller = new Caller(request, access);
    share = budget.share(client(), hasToken() ? Standing.KEYED : Standing.of(client(), access));
    body = new RequestBody(request, caller, share);
    reply =
        new Reply(
            request,
            response,
            caller,
            share,
            status ->
                traffic.add(path(), status, System.nanoTime() - request.getHeadersNanoTime()));
  }

  boolean hasToken() {
    return caller.hasToken();
  }

  /** No load may fail the machine's own health check, which decides where its address goes. */
  boolean isOwnHealthCheck() {
    return caller.isLocal() && path().equals("/healthz");
  }

  /** Charges what the call holds from its start, or refuses it. */
  void admit() {
    String pairs = Objects.requireNonNullElse(request.getHttpURI().getQuery(), "");
    long items = request.getHeaders().size() + pairs.chars().filter(c -> c == '&').count();
    hold(CALL_BYTES + ITEM_BYTES * Math.max(0, items - USUAL_ITEMS));
  }

  /** What Jetty holds for the call if it is turned away. */
  long refusedBytes() {
    return REFUSED_BYTES
        + request.getHttpURI().asString().length()
        + request.getHeaders().stream()
            .mapToLong(field -> ITEM_BYTES + field.getName().length() + field.getValue().length())
            .sum();
  }

  /** Charges this much heap to the call until it ends. Refuses it if the budget has no room. */
  public void hold(long bytes) {
    share.add(bytes);
  }

  /** Refuses a call that would wait for long in memory that other calls need. */
  void requireRoomToWait() {
    share.requireRoomToWait();
  }

  /** See {@link Reply#requireRoom}. */
  void requireRoomToReply(long bodyBytes) {
    reply.requireRoom(bodyBytes);
  }

  long held() {
    return share.held();
  }

  /** Gives back some of what {@link #hold} has charged. */
  public void release(long bytes) {
    share.add(-bytes);
  }

  public String method() {
    return request.getMethod();
  }

  public String path() {
    return Objects.requireNonNullElse(request.getHttpURI().getDecodedPath(), "");
  }

  public String lastSegment() {
    return path().substring(path().lastIndexOf('/') + 1);
  }

  public InetAddress client() {
    return caller.address();
  }

  boolean isOperator() {
    return caller.isOperator();
  }

  public @Nullable String header(String name) {
    return request.getHeaders().get(name);
  }

  /** A parameter of the query. An empty one counts as absent. */
  public Optional<String> parameter(String name) {
    return parameters().optional(name);
  }

  public String required(String name) {
    return parameters().required(name);
  }

  /** A parameter that is a whole number from 0 up, and 0 if absent. */
  public long count(String name) {
    return parameters().count(name);
  }

  /** False if absent. */
  public boolean flag(String name) {
    return parameters().flag(name);
  }

  QueryParameters parameters() {
    if (parameters == null) {
      parameters =
          new QueryParameters(Objects.requireNonNullElse(request.getHttpURI().getQuery(), ""));
    }
    return parameters;
  }

  /** Refuses a client outside the networks that may look up. */
  public void requireNetwork() {
    caller.requireNetwork();
  }

  /** As {@link #requireNetwork}, but any valid token will do from elsewhere. */
  public void requireNetworkOrToken() {
    caller.requireNetworkOrToken();
  }

  /** What the caller's token allows. Refuses a call without one. */
  public Grant grant() {
    return caller.grant();
  }

  /**
   * For work that waits: any thread may run this, and it refuses once the grant is lost, or the
   * client has left.
   */
  public Runnable permit() {
    Runnable granted = caller.permit();
    BooleanSupplier hasLeft = presence.watch();
    return () -> {
      granted.run();
      if (hasLeft.getAsBoolean()) {
        throw clientLeft();
      }
    };
  }

  void watchedBy(Stamps.Watch delays) {
    watch = delays;
  }

  /**
   * As {@link #permit}, for an order that the log does not judge. The future also fails if the
   * order has been overtaken.
   */
  public Supplier<CompletableFuture<?>> stillWanted() {
    Runnable permit = permit();
    Stamps.Watch delays = Objects.requireNonNull(watch);
    return () -> {
      try {
        permit.run();
        return delays.notOvertaken(List.of());
      } catch (Refusal refusal) {
        return CompletableFuture.failedFuture(refusal);
      }
    };
  }

  /**
   * The body, of any length, for a caller with a {@link #grant}. Silence ends it, and so does the
   * grant's loss. Its reader must {@link #hold} what it keeps.
   */
  public InputStream body() {
    return body.stream();
  }

  RequestBody requestBody() {
    return body;
  }

  /** Whether the call's connection was made before this node had begun to serve. */
  boolean hasWaitedForStart() {
    return ((BoundedConnector) request.getConnectionMetaData().getConnector())
        .hasWaitedForStart(MeteredEndPoint.of(request));
  }

  /**
   * Refuses a change whose client has given up. It may have made the change elsewhere since, and
   * later ones that this would undo.
   */
  void requireClient() {
    if (body.hasBrokenOff()) {
      throw Refusal.invalid("the body broke off");
    }
    if (presence.hasLeft()) {
      throw clientLeft();
    }
  }

  private static Refusal clientLeft() {
    return new Refusal(
        Refusal.Reason.CONFLICT,
        "the client closed its connection; keep it open until the reply has come");
  }

  /** Makes a check now, and again at the body's end, behind which a close or a stall may wait. */
  public void checkThroughBody(Runnable check) {
    check.run();
    body.atEnd(check);
  }

  public boolean hasBody() {
    return body.isAnnounced();
  }

  /** The whole body. */
  public byte[] bytes(int limit) throws IOException {
    return body.bytes(limit);
  }

  /** The body as one JSON value. */
  public <T> T read(Class<T> type) throws IOException {
    return read(type, MAX_JSON_BYTES);
  }

  /** The body as one JSON value, with another limit in bytes. */
  public <T> T read(Class<T> type, int limit) throws IOException {
    return body.read(type, limit);
  }

  /** Waits for the island, and throws its refusal if it gives one. */
  public static <T> T await(CompletableFuture<T> future) {
    return await(future, PATIENCE);
  }

  /** Waits for a future that gives up by itself. A timer would cost a thread's wake-up. */
  static <T> T awaitUntimed(CompletableFuture<T> future) {
    return await(future, Duration.ZERO);
  }

  /** Zero patience means no limit. */
  public static <T> T await(CompletableFuture<T> future, Duration patience) {
    try {
      return patience.isZero()
          ? future.get()
          : future.get(patience.toNanos(), TimeUnit.NANOSECONDS);
    } catch (ExecutionException e) {
      if (e.getCause() instanceof Refusal refusal) {
        throw refusal;
      }
      throw new IllegalStateException(e.getCause());
    } catch (TimeoutException e) {
      throw new Refusal(Refusal.Reason.UNAVAILABLE, "the island did not answer in time");
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new Refusal(Refusal.Reason.UNAVAILABLE, "the call was cut off");
    }
  }

  /** Waits for long. The wait is told whether the client is still there, and should end if not. */
  <T> T attend(Function<BooleanSupplier, CompletableFuture<T>> wait, Duration patience) {
    CompletableFuture<T> future = wait.apply(presence::isThere);
    CompletableFuture<Boolean> ended = future.handle((_, _) -> true);
    long deadline = System.nanoTime() + patience.minus(LOOK).toNanos();
    while (System.nanoTime() - deadline < 0 && !endsWithin(ended, LOOK)) {
      presence.look();
    }
    return await(future, LOOK);
  }

  private static boolean endsWithin(CompletableFuture<Boolean> ended, Duration time) {
    try {
      return ended.get(time.toNanos(), TimeUnit.NANOSECONDS);
    } catch (TimeoutException | ExecutionException _) {
      return false;
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      return true;
    }
  }

  public void setHeader(String name, String value) {
    reply.setHeader(name, value);
  }

  public void json(int status, Object value) throws IOException {
    reply.json(status, value);
  }

  /** See {@link Reply#rows}. */
  public void rows(Object value) throws IOException {
    reply.rows(value);
  }

  /** Replies with a refusal's status and cause, and these further fields. */
  public void refuse(Refusal refusal, Map<String, ?> details) throws IOException {
    refused = Optional.of(refusal);
    if (LastChanges.wasOvertaken(refusal)) {
      setHeader(Stamps.OVERTAKEN, "true");
      if (header(Stamps.HEADER) == null) {
        // A client that knows no stamps takes a conflict to be final. The delay may be our own.
        reply.refuse(
            new Refusal(Refusal.Reason.UNAVAILABLE, String.valueOf(refusal.getMessage())), details);
        return;
      }
    }
    reply.refuse(refusal, details);
  }

  /** The refusal that was its reply, if one was. */
  public Optional<Refusal> refusal() {
    return refused;
  }

  /** Refuses a call that was not admitted. */
  void turnAway(Refusal refusal, Callback done) {
    reply.turnAway(refusal, body.isAnnounced(), done);
  }

  /** See {@link Reply#send}. */
  public void reply(int status, String contentType, byte[] bytes) throws IOException {
    reply.send(status, contentType, bytes);
  }

  /** See {@link Reply#stream}. */
  public OutputStream stream(String contentType) {
    return reply.stream(contentType);
  }

  /** Closing on unread input resets the connection, and the client may never see the reply. */
  void finish() throws IOException {
    reply.finish();
    body.discardRest();
  }

  @Override
  public void close() {
    share.close();
    body.ahead.close();
  }

  Traffic traffic() {
    return traffic;
  }

  boolean replied() {
    return reply.hasBegun();
  }
}
