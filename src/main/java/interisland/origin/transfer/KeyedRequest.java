package interisland.origin.transfer;

import interisland.base.health.Failures;
import interisland.base.health.Refusal;
import interisland.dns.Name;
import interisland.dns.access.Grant;
import interisland.dns.access.Right;
import interisland.dns.access.SignedRequests;
import java.net.InetAddress;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.xbill.DNS.EDNSOption;
import org.xbill.DNS.ExtendedErrorCodeOption;
import org.xbill.DNS.Flags;
import org.xbill.DNS.Message;
import org.xbill.DNS.OPTRecord;
import org.xbill.DNS.Opcode;
import org.xbill.DNS.Rcode;
import org.xbill.DNS.Section;

/**
 * A request that was understood, and the means to reply to it. One thread at a time uses it.
 *
 * @param signer null if the request had no TSIG
 * @param needsNoKey whether an address may transfer a zone without TSIG
 * @param answered runs whenever a reply is handed to the transport
 */
record KeyedRequest(
    Message message,
    @Nullable Signer signer,
    BiPredicate<InetAddress, Name> needsNoKey,
    SignedRequests.Replies replies,
    Runnable answered) {
  private static final Logger LOG = LoggerFactory.getLogger(KeyedRequest.class);
  private static final int RCODE_AT = 3;
  private static final int PLAIN_UDP_BYTES = 512;
  private static final int EDNS_UDP_BYTES = 1232;
  private static final int MAX_REASON_CHARACTERS = 300;
  static final int TCP_BYTES = 0xffff;

  /** The zone that the request is about. */
  Name apex() {
    return Name.of(message.getQuestion().getName());
  }

  /** Whether the request is a transfer without TSIG, to an address that needs none for its zone. */
  boolean isOpenTransfer() {
    return signer == null
        && message.getHeader().getOpcode() == Opcode.QUERY
        && message.getQuestion() != null
        && needsNoKey.test(replies.client(), apex());
  }

  /** Throws a refusal unless the request's key, or its address, has this right in its zone. */
  void require(Right right) {
    if (right == Right.TRANSFER && isOpenTransfer()) {
      return;
    }
    var _ = grantFor(right);
  }

  /** The key's present grant, if it has that right to the zone. */
  Grant grantFor(Right right) {
    Grant grant =
        Optional.ofNullable(signer)
            .flatMap(Signer::grant)
            .orElseThrow(
                () ->
                    new Refusal(
                        Refusal.Reason.FORBIDDEN,
                        "this needs a TSIG key with the " + right + " right"));
    grant.require(right, apex());
    return grant;
  }

  /** Signs and sends a reply. One that is then too large gives way to an empty one with TC set. */
  CompletableFuture<?> send(byte[] reply) {
    int limit = TCP_BYTES;
    if (!replies.overTcp()) {
      OPTRecord opt = message.getOPT();
      limit =
          opt == null
              ? PLAIN_UDP_BYTES
              : Math.clamp(opt.getPayloadSize(), PLAIN_UDP_BYTES, EDNS_UDP_BYTES);
    }
    byte[] fitting = reply;
    if (reply.length + (signer == null ? 0 : signer.recordBytes()) > limit) {
      // RFC 8945 asks for NOERROR, which would tell a client that ignores TC that its update is
      // saved.
      boolean update = message.getHeader().getOpcode() == Opcode.UPDATE;
      Message empty = newReply(update ? reply[RCODE_AT] & 0xf : Rcode.NOERROR, List.of());
      empty.getHeader().setFlag(Flags.TC);
      fitting = empty.toWire();
    }
    answered.run();
    return replies.send(signer == null ? fitting : signer.sign(fitting));
  }

  CompletableFuture<?> reply(int rcode) {
    return send(newReply(rcode, List.of()).toWire());
  }

  /** Replies with an error, and its reason if the client has EDNS. */
  CompletableFuture<?> reply(int rcode, int extendedCode, String reason) {
    String text = reason.substring(0, Math.min(reason.length(), MAX_REASON_CHARACTERS));
    return send(newReply(rcode, List.of(new ExtendedErrorCodeOption(extendedCode, text))).toWire());
  }

  CompletableFuture<?> fail(Throwable failure) {
    if (!(Failures.cause(failure) instanceof Refusal refusal)) {
      LOG.error("cannot serve {} for {}", message.getQuestion(), replies.client(), failure);
      return reply(
          Rcode.SERVFAIL, ExtendedErrorCodeOption.OTHER, "internal error; see the node's log");
    }
    LOG.debug(
        "refused {} for {}: {}", message.getQuestion(), replies.client(), refusal.getMessage());
    String reason = refusal.getMessage();
    return switch (refusal.reason()) {
      case INVALID -> reply(Rcode.FORMERR, ExtendedErrorCodeOption.OTHER, reason);
      case NOT_FOUND -> reply(Rcode.NOTAUTH, ExtendedErrorCodeOption.NOT_AUTHORITATIVE, reason);
      case FORBIDDEN -> reply(Rcode.REFUSED, ExtendedErrorCodeOption.PROHIBITED, reason);
      case TOO_MANY, TOO_LARGE -> reply(Rcode.REFUSED, ExtendedErrorCodeOption.OTHER, reason);
      case UNAVAILABLE -> reply(Rcode.REFUSED, ExtendedErrorCodeOption.NOT_READY, reason);
      case CONFLICT, DISK_FULL -> reply(Rcode.SERVFAIL, ExtendedErrorCodeOption.OTHER, reason);
    };
  }

  Message newReply(int rcode, List<EDNSOption> options) {
    Message reply = new Message(message.getHeader().getID());
    reply.getHeader().setOpcode(message.getHeader().getOpcode());
    reply.getHeader().setFlag(Flags.QR);
    reply.getHeader().setRcode(rcode & 0xf);
    if (message.getHeader().getFlag(Flags.RD)) {
      reply.getHeader().setFlag(Flags.RD);
    }
    if (message.getQuestion() != null) {
      reply.addRecord(message.getQuestion(), Section.QUESTION);
    }
    if (message.getOPT() != null) {
      reply.addRecord(new OPTRecord(EDNS_UDP_BYTES, rcode >> 4, 0, 0, options), Section.ADDITIONAL);
    }
    return reply;
  }
}
