package interisland.origin.transfer;

import interisland.base.health.Failures;
import interisland.base.health.Refusal;
import interisland.base.time.Loop;
import interisland.dns.Messages;
import interisland.dns.Name;
import interisland.dns.access.Access;
import interisland.dns.access.Notifications;
import interisland.dns.access.Right;
import interisland.dns.access.SignedRequests;
import interisland.dns.access.TsigKey;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Clock;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.Supplier;
import org.xbill.DNS.DClass;
import org.xbill.DNS.ExtendedErrorCodeOption;
import org.xbill.DNS.Flags;
import org.xbill.DNS.Header;
import org.xbill.DNS.Message;
import org.xbill.DNS.Opcode;
import org.xbill.DNS.Rcode;
import org.xbill.DNS.Section;
import org.xbill.DNS.Type;

/**
 * Checks each request's key and rights, and hands it to the updater or to the transfers. The work
 * is done on one loop, so updates are proposed in the order in which they were handed in.
 */
@SuppressWarnings("FutureReturnValueIgnored") // each nested future is flattened at once
public final class KeyedExchange implements SignedRequests {
  /** For the requests under way, each counted as its size and a fixed overhead. */
  private static final long MAX_BUSY_BYTES = 32 << 20;

  private static final long OVERHEAD_BYTES = 2048;

  private final Access access;
  private final Function<Message, CompletableFuture<Integer>> updater;
  private final Transfers transfers;
  private final Notifications notifications;
  private final Loop loop;
  private final Clock clock;
  private final AtomicLong busyBytes = new AtomicLong();

  /**
   * Makes the exchange.
   *
   * @param updater applies an RFC 2136 message, and gives its rcode once the change is visible
   * @param clock real time, which clients' signatures carry
   */
  public KeyedExchange(
      Access access,
      Function<Message, CompletableFuture<Integer>> updater,
      Transfers transfers,
      Loop loop,
      Clock clock) {
    this(access, updater, transfers, Notifications.NONE, loop, clock);
  }

  /** The same for an island that may follow primaries. */
  public KeyedExchange(
      Access access,
      Function<Message, CompletableFuture<Integer>> updater,
      Transfers transfers,
      Notifications notifications,
      Loop loop,
      Clock clock) {
    this.notifications = notifications;
    this.access = access;
    this.updater = updater;
    this.transfers = transfers;
    this.loop = loop;
    this.clock = clock;
  }

  @Override
  public CompletableFuture<?> handle(byte[] request, Replies replies) {
    return admit(request, replies.gatheredOn(loop), this::dispatch);
  }

  @Override
  public CompletableFuture<?> handleSigned(
      byte[] request, Replies replies, Supplier<CompletableFuture<byte[]>> answer) {
    return admit(request, replies, checked -> answer.get().thenComposeAsync(checked::send, loop));
  }

  private CompletableFuture<?> admit(
      byte[] bytes, Replies replies, Function<KeyedRequest, CompletableFuture<?>> work) {
    if (busyBytes.get() > MAX_BUSY_BYTES) {
      return replies.send(bareReply(bytes, Rcode.REFUSED));
    }
    long weight = bytes.length + OVERHEAD_BYTES;
    busyBytes.addAndGet(weight);
    return CompletableFuture.supplyAsync(() -> check(bytes, replies, work), loop)
        .thenCompose(done -> done)
        .whenComplete((_, _) -> busyBytes.addAndGet(-weight));
  }

  private CompletableFuture<?> check(
      byte[] bytes, Replies replies, Function<KeyedRequest, CompletableFuture<?>> work) {
    Message message;
    try {
      message = Messages.parse(bytes);
    } catch (IOException | RuntimeException malformed) {
      return replies.send(bareReply(bytes, Rcode.FORMERR));
    }
    // With TC set, the parser would accept a message that stops short.
    if (message.getHeader().getFlag(Flags.TC)
        || message.getHeader().getCount(Section.QUESTION) != 1
        || count(message, Type.TSIG) != (message.getTSIG() == null ? 0 : 1)
        || count(message, Type.OPT) != (message.getOPT() == null ? 0 : 1)) {
      return replies.send(bareReply(bytes, Rcode.FORMERR));
    }
    Signer signer =
        message.getTSIG() == null
            ? null
            : new Signer(message, bytes, name -> key(name, message), clock);
    KeyedRequest request = new KeyedRequest(message, signer, replies);
    if (signer != null && signer.error != Rcode.NOERROR) {
      return request.reply(signer.error == Rcode.FORMERR ? Rcode.FORMERR : Rcode.NOTAUTH);
    }
    if (message.getOPT() != null && message.getOPT().getVersion() != 0) {
      return request.reply(Rcode.BADVERS);
    }
    try {
      return work.apply(request);
    } catch (RuntimeException e) {
      return request.fail(e);
    }
  }

  /** A primary signs its NOTIFY with the key of its transfers, which has no rights here. */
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
    request.require(Right.UPDATE);
    return updater
        .apply(request.message())
        .handleAsync(
            (rcode, failure) ->
                failure == null ? request.reply(rcode) : updateFailed(request, failure),
            loop)
        .thenCompose(sent -> sent);
  }

  /** REFUSED would say that nothing changed, which is not known once an update is proposed. */
  private static CompletableFuture<?> updateFailed(KeyedRequest request, Throwable failure) {
    return Failures.cause(failure) instanceof Refusal refusal
            && refusal.reason() == Refusal.Reason.UNAVAILABLE
        ? request.reply(Rcode.SERVFAIL, ExtendedErrorCodeOption.NOT_READY, refusal.getMessage())
        : request.fail(failure);
  }

  private static int count(Message message, int type) {
    int count = 0;
    for (int section = Section.ANSWER; section <= Section.ADDITIONAL; section++) {
      for (org.xbill.DNS.Record record : message.getSection(section)) {
        count += record.getType() == type ? 1 : 0;
      }
    }
    return count;
  }

  /** A header alone, with the request's ID and opcode. */
  private static byte[] bareReply(byte[] request, int rcode) {
    Header header = new Header(ByteBuffer.wrap(request).getChar());
    header.setOpcode(request[2] >> 3 & 0xf);
    header.setFlag(Flags.QR);
    header.setRcode(rcode);
    return header.toWire();
  }
}
