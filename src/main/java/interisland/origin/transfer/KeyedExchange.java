package interisland.origin.transfer;

import interisland.base.health.Failures;
import interisland.base.health.Refusal;
import interisland.base.time.Loop;
import interisland.dns.Messages;
import interisland.dns.Name;
import interisland.dns.access.Access;
import interisland.dns.access.Grant;
import interisland.dns.access.Notifications;
import interisland.dns.access.Right;
import interisland.dns.access.SignedRequests;
import interisland.dns.access.TsigKey;
import interisland.origin.update.Editor;
import interisland.origin.update.Updater;
import java.io.IOException;
import java.net.InetAddress;
import java.nio.ByteBuffer;
import java.time.Clock;
import java.time.InstantSource;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.WeakHashMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiPredicate;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.xbill.DNS.DClass;
import org.xbill.DNS.ExtendedErrorCodeOption;
import org.xbill.DNS.Flags;
import org.xbill.DNS.Header;
import org.xbill.DNS.Message;
import org.xbill.DNS.Opcode;
import org.xbill.DNS.Rcode;
import org.xbill.DNS.TSIGRecord;
import org.xbill.DNS.Type;

/**
 * Checks each request's key and rights, and hands it to the updater or to the transfers. A request
 * without a valid key is answered at once from its envelope, so strangers hold nothing here. The
 * others go to one loop, so updates are proposed in the order in which they were handed in.
 */
@SuppressWarnings("FutureReturnValueIgnored") // each nested future is flattened at once
public final class KeyedExchange implements SignedRequests {
  /** For the requests that await a reply, each counted as its size and a fixed overhead. */
  private static final long MAX_BUSY_BYTES = 32 << 20;

  private static final long OVERHEAD_BYTES = 2048;

  /** Applies an RFC 2136 message, as {@link Updater#update} does. */
  public interface Updates {
    CompletableFuture<Integer> update(
        Message message, Updater.Arrival arrival, BooleanSupplier inTime, Runnable permit);
  }

  private final Access access;
  private final BiPredicate<InetAddress, Name> needsNoKey;
  private final Updates updater;
  private final Transfers transfers;
  private final Notifications notifications;
  private final Loop loop;
  private final TimedTurns turns;
  private final Clock clock;
  private final BooleanSupplier wasPaused;
  private final RandomGenerator random;
  private final ClockLeads leads = new ClockLeads();
  private final AtomicLong busyBytes = new AtomicLong();

  /** A random number for each connection that has brought an update. The loop owns it. */
  private final Map<Replies, Long> connections = new WeakHashMap<>();

  /**
   * Makes the exchange.
   *
   * @param needsNoKey whether an address may transfer a zone without TSIG
   * @param clock real time, which clients' signatures carry
   * @param wasPaused whether a request that is read now may have waited out a pause
   */
  public KeyedExchange(
      Access access,
      BiPredicate<InetAddress, Name> needsNoKey,
      Updates updater,
      Transfers transfers,
      Notifications notifications,
      Loop loop,
      InstantSource clock,
      BooleanSupplier wasPaused,
      RandomGenerator random) {
    this.random = random;
    this.notifications = notifications;
    this.access = access;
    this.needsNoKey = needsNoKey;
    this.updater = updater;
    this.transfers = transfers;
    this.loop = loop;
    turns = new TimedTurns(loop);
    this.clock = clock.withZone(ZoneOffset.UTC);
    this.wasPaused = wasPaused;
  }

  @Override
  public CompletableFuture<?> handle(byte[] request, Replies replies) {
    // A TCP client is slowed by its own window, but nothing slows a UDP client.
    if (!replies.overTcp() && turns.areLate() && opcode(request) == Opcode.UPDATE) {
      return replies.send(bareReply(request, Rcode.SERVFAIL));
    }
    return check(request, replies, replies.gatheredOn(loop), this::dispatch);
  }

  @Override
  public CompletableFuture<?> handleSigned(
      byte[] request, Replies replies, Supplier<CompletableFuture<byte[]>> answer) {
    return check(
        request, replies, replies, checked -> answer.get().thenComposeAsync(checked::send, loop));
  }

  /** On the caller's thread, which is all that a request without a valid key ever uses. */
  private CompletableFuture<?> check(
      byte[] bytes, Replies now, Replies later, Function<KeyedRequest, CompletableFuture<?>> work) {
    Messages.Envelope envelope;
    try {
      envelope = Messages.envelope(bytes);
    } catch (IOException | RuntimeException malformed) {
      return now.send(bareReply(bytes, Rcode.FORMERR));
    }
    Message message = envelope.message();
    if (message.getTSIG() == null) {
      KeyedRequest unsigned = new KeyedRequest(message, null, needsNoKey, now, () -> {});
      return unsigned.isOpenTransfer() ? admit(bytes, null, later, work) : serve(unsigned, work);
    }
    Signer signer = new Signer(envelope, bytes, name -> key(name, message), clock);
    if (signer.error != Rcode.NOERROR) {
      return new KeyedRequest(message, signer, needsNoKey, now, () -> {})
          .reply(signer.error == Rcode.FORMERR ? Rcode.FORMERR : Rcode.NOTAUTH);
    }
    now.keyShown();
    return admit(bytes, signer, later, work);
  }

  /**
   * Queues a request, unless too many bytes wait. It counts as waiting until its first reply, since
   * the transport answers for what is unsent.
   */
  private CompletableFuture<?> admit(
      byte[] bytes,
      @Nullable Signer signer,
      Replies replies,
      Function<KeyedRequest, CompletableFuture<?>> work) {
    // A datagram's address may be forged, so requests without a key leave most of the room free.
    if (busyBytes.get() > (signer == null ? MAX_BUSY_BYTES / 4 : MAX_BUSY_BYTES)) {
      // A datagram may be the repeat of an update that is applied, which REFUSED would deny.
      boolean inDoubt = !replies.overTcp() && opcode(bytes) == Opcode.UPDATE;
      return replies.send(bareReply(bytes, inDoubt ? Rcode.SERVFAIL : Rcode.REFUSED));
    }
    AtomicLong charged = new AtomicLong(bytes.length + OVERHEAD_BYTES);
    busyBytes.addAndGet(charged.get());
    Runnable release = () -> busyBytes.addAndGet(-charged.getAndSet(0));
    return CompletableFuture.supplyAsync(
            () -> {
              Message message;
              try {
                message = Messages.parse(bytes);
              } catch (IOException | RuntimeException malformed) {
                release.run();
                return replies.send(bareReply(bytes, Rcode.FORMERR));
              }
              return serve(new KeyedRequest(message, signer, needsNoKey, replies, release), work);
            },
            turns)
        .thenCompose(done -> done)
        .whenComplete((_, _) -> release.run());
  }

  private static CompletableFuture<?> serve(
      KeyedRequest request, Function<KeyedRequest, CompletableFuture<?>> work) {
    Message message = request.message();
    if (message.getOPT() != null && message.getOPT().getVersion() != 0) {
      return request.reply(Rcode.BADVERS);
    }
    try {
      return work.apply(request);
    } catch (RuntimeException e) {
      return request.fail(e);
    }
  }

  /**
   * The key with this name. A primary signs its NOTIFY with the key of its transfers, which has no
   * rights here.
   */
  private Optional<TsigKey> key(Name name, Message message) {
    Optional<TsigKey> primarys =
        message.getHeader().getOpcode() == Opcode.NOTIFY
            ? notifications.key(Name.of(message.getQuestion().getName()))
            : Optional.empty();
    return primarys.filter(key -> key.name().equals(name)).or(() -> access.key(name));
  }

  private CompletableFuture<?> notified(KeyedRequest request) {
    if (request.message().getQuestion().getType() != Type.SOA) {
      return request.reply(Rcode.NOTIMP);
    }
    notifications.take(request.apex(), request.replies().client());
    Message reply = request.newReply(Rcode.NOERROR, List.of());
    reply.getHeader().setFlag(Flags.AA);
    return request.send(reply.toWire());
  }

  private CompletableFuture<?> dispatch(KeyedRequest request) {
    int opcode = request.message().getHeader().getOpcode();
    if (opcode != Opcode.UPDATE && opcode != Opcode.QUERY && opcode != Opcode.NOTIFY) {
      return request.reply(Rcode.NOTIMP);
    }
    if (request.message().getQuestion().getDClass() != DClass.IN) {
      throw new Refusal(Refusal.Reason.NOT_FOUND, "only zones of class IN are held");
    }
    if (opcode == Opcode.NOTIFY) {
      return notified(request);
    }
    if (opcode == Opcode.QUERY) {
      request.require(Right.TRANSFER);
      return transfers.serve(request);
    }
    Grant grant = request.grantFor(Right.UPDATE);
    Replies replies = request.replies();
    TSIGRecord signature = request.message().getTSIG();
    boolean isFirst = !connections.containsKey(replies);
    long connection =
        replies.streams()
            ? connections.computeIfAbsent(replies, _ -> random.nextLong())
            : Updater.NO_CONNECTION;
    var arrival =
        new Updater.Arrival(
            replies.client(),
            connection,
            ageMs(signature, replies, isFirst),
            Editor.of(grant, replies.client()));
    return updater
        .update(
            request.message(),
            arrival,
            () -> isInTime(signature),
            () -> requireStillAllowed(request, grant))
        .handleAsync(
            (rcode, failure) ->
                failure == null ? request.reply(rcode) : updateFailed(request, failure),
            loop)
        .thenCompose(sent -> sent);
  }

  /**
   * A fast clock may be further ahead than is known, and a stall may hide the lead of one that has
   * not written yet. So their connections are asked too.
   */
  private long ageMs(TSIGRecord signature, Replies replies, boolean isFirst) {
    long lagMs = clock.millis() - signature.getTimeSigned().toEpochMilli();
    long leadMs = leads.leadMs(replies.client(), lagMs, loop.nanos());
    return Math.max(
        lagMs + leadMs, isFirst || lagMs < -ClockLeads.LEAST_MS ? replies.silenceMs() : 0);
  }

  private static void requireStillAllowed(KeyedRequest request, Grant judgedBy) {
    if (!request.grantFor(Right.UPDATE).scope().includes(judgedBy.scope())) {
      throw new Refusal(Refusal.Reason.FORBIDDEN, "the key lost names or types meanwhile");
    }
  }

  /** After a pause, only a signature of this very moment shows that its client still waits. */
  private boolean isInTime(TSIGRecord signature) {
    long age = clock.instant().getEpochSecond() - signature.getTimeSigned().getEpochSecond();
    return age <= signature.getFudge().toSeconds()
        && (Math.abs(age) <= 1 || !wasPaused.getAsBoolean());
  }

  /**
   * Replies to a failed update, with SERVFAIL if its outcome is unknown. REFUSED would say that
   * nothing changed.
   */
  private static CompletableFuture<?> updateFailed(KeyedRequest request, Throwable failure) {
    if (Failures.cause(failure) instanceof Refusal refusal
        && refusal.reason() == Refusal.Reason.UNAVAILABLE) {
      return request.reply(Rcode.SERVFAIL, ExtendedErrorCodeOption.NOT_READY, refusal.getMessage());
    }
    return request.fail(failure);
  }

  private static int opcode(byte[] request) {
    return request[2] >> 3 & 0xf;
  }

  /** A header alone, with the request's ID and opcode. */
  private static byte[] bareReply(byte[] request, int rcode) {
    Header header = new Header(ByteBuffer.wrap(request).getChar());
    header.setOpcode(opcode(request));
    header.setFlag(Flags.QR);
    header.setRcode(rcode);
    return header.toWire();
  }
}
