package interisland.serve.http;

import interisland.base.health.Refusal;
import interisland.dns.access.Access;
import interisland.dns.access.Grant;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import org.eclipse.jetty.http.HttpVersion;
import org.eclipse.jetty.server.Request;

/** Who makes a call, and what their address or token allows. The handler's thread owns it. */
final class Caller {
  private static final String BEARER = "Bearer ";
  private static final List<String> PROXY_HEADERS =
      List.of("Forwarded", "X-Forwarded-For", "X-Real-IP", "Via");

  private final Request request;
  private final Access access;
  private final Optional<Grant> grant;
  private boolean challenged;

  /** When the call was found to have lost its grant. */
  private OptionalLong revokedAt = OptionalLong.empty();

  Caller(Request request, Access access) {
    this.request = request;
    this.access = access;
    grant = mayShowToken() ? token().flatMap(access::token) : Optional.empty();
  }

  boolean hasToken() {
    return grant.isPresent();
  }

  /** Whether the call was refused for want of a token. */
  boolean isChallenged() {
    return challenged;
  }

  /** For how long the call has gone on without a grant. Zero while it has one. */
  long nanosWithoutGrant() {
    return (grant.isPresent() && revokedAt.isEmpty())
        ? 0
        : System.nanoTime() - revokedAt.orElse(request.getHeadersNanoTime());
  }

  InetAddress address() {
    return address(request.getConnectionMetaData().getRemoteSocketAddress());
  }

  private static InetAddress address(SocketAddress socket) {
    return ((InetSocketAddress) socket).getAddress();
  }

  /** Whether the caller has a token, or is on this machine and is no proxy for another. */
  boolean isOperator() {
    return grant.isPresent() || (isLocal() && !seemsProxied());
  }

  /** Unless it is told otherwise, nginx adds no header, and speaks HTTP/1.0. */
  private boolean seemsProxied() {
    return request.getConnectionMetaData().getHttpVersion() == HttpVersion.HTTP_1_0
        || PROXY_HEADERS.stream().anyMatch(request.getHeaders()::contains);
  }

  boolean isLocal() {
    return address().isLoopbackAddress()
        || address().equals(address(request.getConnectionMetaData().getLocalSocketAddress()));
  }

  /** The connection decides, and not the scheme that a request claims. */
  private boolean mayShowToken() {
    return isLocal() || request.getConnectionMetaData().getConnection().getEndPoint().isSecure();
  }

  private Optional<String> token() {
    return Optional.ofNullable(request.getHeaders().get("Authorization"))
        .filter(header -> header.regionMatches(true, 0, BEARER, 0, BEARER.length()))
        .map(header -> header.substring(BEARER.length()).strip());
  }

  /** Refuses a client outside the networks that may look up. */
  void requireNetwork() {
    if (!access.mayLookUp(address())) {
      throw new Refusal(
          Refusal.Reason.FORBIDDEN,
          address().getHostAddress() + " is in no network that may look up");
    }
  }

  /** As {@link #requireNetwork}, but any valid token will do from elsewhere. */
  void requireNetworkOrToken() {
    if (request.getHeaders().get("Authorization") == null || access.mayLookUp(address())) {
      requireNetwork();
    } else {
      grant();
    }
  }

  /** What the caller's token allows. Refuses a call without one. */
  Grant grant() {
    if (!mayShowToken()) {
      throw new Refusal(
          Refusal.Reason.FORBIDDEN,
          "a token is taken only over TLS or from this machine; set http_tls in the node's config");
    }
    requireUnrevoked();
    challenged = grant.isEmpty();
    return grant.orElseThrow(
        () ->
            new Refusal(
                Refusal.Reason.FORBIDDEN,
                token().isPresent()
                    ? "the token is not known here"
                    : "this call needs the header 'Authorization: Bearer TOKEN'"));
  }

  /** A handler checks rights once, so a call ends as soon as its token has lost any of them. */
  void requireUnrevoked() {
    if (revokedAt.isEmpty() && isRevoked(token())) {
      revokedAt = OptionalLong.of(System.nanoTime());
    }
    if (revokedAt.isPresent()) {
      throw revocation();
    }
  }

  /** The same check, for any thread, even after the call has ended. */
  Runnable permit() {
    Optional<String> shown = token();
    return () -> {
      if (isRevoked(shown)) {
        throw revocation();
      }
    };
  }

  private boolean isRevoked(Optional<String> shown) {
    return grant.isPresent()
        && shown.flatMap(access::token).filter(now -> now.includes(grant.get())).isEmpty();
  }

  /** Not a 401, whose body some clients drop. It says how much was saved. */
  private static Refusal revocation() {
    return new Refusal(
        Refusal.Reason.FORBIDDEN, "the token was revoked, or lost a right, during this call");
  }
}
