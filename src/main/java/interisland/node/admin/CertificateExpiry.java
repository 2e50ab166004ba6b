package interisland.node.admin;

import interisland.federation.Federation;
import interisland.federation.plan.Routes;
import java.time.Duration;
import java.time.Instant;
import java.util.Optional;

/** Judges by the plan whether the gateways' certificate must be renewed now. */
public final class CertificateExpiry {
  private static final Duration NOTICE = Duration.ofDays(30);

  /** Each costs a search of the plan, and a headquarters may have thousands. */
  private static final int ISLANDS_TRIED = 32;

  private CertificateExpiry() {}

  /**
   * What to tell the operator, if the certificate ends within 30 days, or before this island is in
   * reach again after that. A new one may have to come from another island.
   *
   * @param now the mission time
   */
  public static Optional<String> warning(
      Instant end, String self, Federation federation, Routes routes, long now) {
    Duration left = Duration.between(Instant.now(), end);
    String certificate = "the certificate in [peer_tls] ";
    if (left.isNegative()) {
      return Optional.of(
          certificate + "expired at " + end + ", so a gateway that restarts cannot come back");
    }
    if (left.compareTo(NOTICE) < 0) {
      return Optional.of(certificate + "expires at " + end);
    }
    long sent = now + NOTICE.toMillis();
    long inReach =
        new Reach(self, federation, routes)
            .others().stream()
                .limit(ISLANDS_TRIED)
                .flatMapToLong(island -> routes.arrival(island, self, sent).stream())
                .min()
                .orElse(sent);
    return left.toMillis() < inReach - now
        ? Optional.of(
            "%sexpires at %s, in a blackout that lasts until %s"
                .formatted(certificate, end, Instant.ofEpochMilli(inReach)))
        : Optional.empty();
  }
}
