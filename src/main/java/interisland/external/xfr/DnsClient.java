package interisland.external.xfr;

import interisland.base.health.Failures;
import interisland.base.health.Refusal;
import interisland.dns.Messages;
import interisland.dns.Name;
import interisland.dns.access.TsigKey;
import java.io.IOException;
import java.net.PortUnreachableException;
import java.time.Clock;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;
import org.xbill.DNS.DClass;
import org.xbill.DNS.Flags;
import org.xbill.DNS.Message;
import org.xbill.DNS.OPTRecord;
import org.xbill.DNS.Opcode;
import org.xbill.DNS.Rcode;
import org.xbill.DNS.Section;
import org.xbill.DNS.TSIG;
import org.xbill.DNS.TSIGRecord;

/**
 * Signs requests and checks their replies. Any thread may call. A future fails with an {@link
 * IOException} if the server is silent, and with a refusal if its reply is an error or is unsound.
 *
 * @param clock real time, which signatures carry
 */
public record DnsClient(Dialer dialer, Clock clock) {
  private static final int UDP_BYTES = 1232;

  public Message newQuery(Name name, int type) {
    Message query = new Message(dialer.newId());
    query.addRecord(
        org.xbill.DNS.Record.newRecord(name.toDnsjava(), type, DClass.IN), Section.QUESTION);
    return query;
  }

  /** Asks over UDP, and over TCP if the reply does not fit. NXDOMAIN is no error. */
  public CompletableFuture<Message> ask(Server server, Message query) {
    return ask(server, query, null);
  }

  /** Asks with EDNS, and again without it if the server cannot read that (RFC 6891, 7). */
  public CompletableFuture<Message> askWithEdns(Server server, Message query) {
    Message extended = query.clone();
    extended.addRecord(new OPTRecord(UDP_BYTES, 0, 0), Section.ADDITIONAL);
    return ask(server, extended, query);
  }

  private CompletableFuture<Message> ask(Server server, Message query, @Nullable Message plain) {
    Signed request = sign(server, query);
    boolean notifies = query.getHeader().getOpcode() == Opcode.NOTIFY;
    return dialer
        .overUdp(server, request.message.toWire(), notifies)
        .thenCompose(
            bytes -> {
              Message reply = parse(bytes);
              if (plain != null
                  && (reply.getRcode() == Rcode.FORMERR || reply.getRcode() == Rcode.NOTIMP)) {
                return ask(server, plain);
              }
              if (!reply.getHeader().getFlag(Flags.TC)) {
                request.check(reply, bytes);
                return CompletableFuture.completedFuture(reply);
              }
              return askOverTcp(server, query);
            });
  }

  /** Gives the first reply, and reads no other. */
  CompletableFuture<Message> askOverTcp(Server server, Message query) {
    List<Message> replies = new ArrayList<>();
    return stream(server, query, replies::add).thenApply(_ -> replies.getFirst());
  }

  /** Hands replies to a reader until it says true. Only then are all known to be authentic. */
  CompletableFuture<?> stream(Server server, Message query, Predicate<Message> reader) {
    Signed request = sign(server, query);
    return dialer.overTcp(
        server,
        request.message.toWire(),
        bytes -> {
          Message reply = parse(bytes);
          request.check(reply, bytes);
          boolean last = reader.test(reply);
          if (last && request.verifier != null && reply.getTSIG() == null) {
            throw unsound("its last message is not signed");
          }
          return last;
        });
  }

  /** A failure's cause, in words for people. */
  public static String explain(Throwable failure) {
    Throwable cause = Failures.cause(failure);
    return cause instanceof PortUnreachableException
        ? "nothing listens there"
        : Objects.requireNonNullElse(cause.getMessage(), cause.toString());
  }

  public static Refusal unsound(String cause) {
    return new Refusal(Refusal.Reason.INVALID, cause);
  }

  private Signed sign(Server server, Message query) {
    TsigKey key = server.tsig().orElse(null);
    if (key == null) {
      return new Signed(query, null);
    }
    org.xbill.DNS.Name algorithm = key.algorithm().toDnsjava();
    var secret = new SecretKeySpec(key.secret(), TSIG.nameToAlgorithm(algorithm));
    TSIG tsig = new TSIG(algorithm, key.name().toDnsjava(), secret, clock);
    Message signed = query.clone();
    tsig.apply(signed, null);
    return new Signed(signed, new TSIG.StreamVerifier(tsig, signed.getTSIG()));
  }

  private static Message parse(byte[] bytes) {
    try {
      return Messages.parse(bytes);
    } catch (IOException | RuntimeException e) {
      throw unsound("its reply is malformed: " + e.getMessage());
    }
  }

  private record Signed(Message message, TSIG.@Nullable StreamVerifier verifier) {
    void check(Message reply, byte[] bytes) {
      if (reply.getRcode() != Rcode.NOERROR && reply.getRcode() != Rcode.NXDOMAIN) {
        TSIGRecord tsig = reply.getTSIG();
        throw unsound(
            "it replied "
                + Rcode.string(reply.getRcode())
                + (tsig == null || tsig.getError() == 0
                    ? ""
                    : ", " + Rcode.TSIGstring(tsig.getError())));
      }
      // Only the first message of a transfer need repeat the question.
      if (reply.getHeader().getID() != message.getHeader().getID()
          || !reply.getHeader().getFlag(Flags.QR)
          || reply.getHeader().getFlag(Flags.TC)
          || (reply.getQuestion() != null && !reply.getQuestion().equals(message.getQuestion()))) {
        throw unsound("its reply does not fit the request");
      }
      if (verifier != null && verifier.verify(reply, bytes) != Rcode.NOERROR) {
        throw unsound("its reply's TSIG is missing or wrong");
      }
    }
  }

  /** Whether the reply was NOTAUTH, with no TSIG error after it. */
  static boolean lacksZone(Throwable failure) {
    return isReply(failure, Rcode.NOTAUTH);
  }

  /** Whether a server that is busy, restarting or reloading may fail so. */
  static boolean mayPass(Throwable failure) {
    return Failures.cause(failure) instanceof IOException
        || isReply(failure, Rcode.SERVFAIL)
        || isReply(failure, Rcode.REFUSED)
        || lacksZone(failure);
  }

  private static boolean isReply(Throwable failure, int rcode) {
    return Failures.cause(failure) instanceof Refusal refusal
        && String.valueOf(refusal.getMessage()).endsWith(Rcode.string(rcode));
  }
}
