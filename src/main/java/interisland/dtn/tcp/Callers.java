package interisland.dtn.tcp;

import static java.util.Objects.requireNonNull;

import interisland.dtn.link.frame.Challenge;
import java.net.InetAddress;
import java.security.SecureRandom;
import java.security.cert.Certificate;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The sessions that others have dialled, and how far each is believed. Only the latest of each kind
 * are kept, so none displaces one that has shown more. The link loop owns it.
 */
final class Callers {
  /** Those that have brought no authentic bundle. */
  static final int MAX_STRANGERS = 256;

  /** A neighbour has few gateways, but a recorded bundle of its can be sent by anyone. */
  private static final int MAX_OF_A_PARTY = 16;

  /**
   * @param party whose bundle a session first brought
   * @param proven whether it has answered its challenge as that party
   * @param listed the caller's address, if a neighbour has it. An agent answers no challenge, so
   *     only that or a certificate tells it from a recording
   * @param certificate the trusted one that the caller has shown, in place of its address
   */
  private record Kind(
      String party,
      boolean proven,
      @Nullable InetAddress listed,
      @Nullable Certificate certificate) {
    boolean isStranger() {
      return party.isEmpty();
    }
  }

  private final SessionBudget budget;
  private final SecureRandom random = new SecureRandom();
  private final Map<Session, Kind> kinds = new LinkedHashMap<>();
  private final Map<Session, Challenge> challenges = new HashMap<>();

  Callers(SessionBudget budget) {
    this.budget = budget;
  }

  void add(Session stranger, boolean fromListedAddress) {
    InetAddress listed = fromListedAddress ? stranger.socket.getInetAddress() : null;
    place(stranger, new Kind("", false, listed, null), MAX_STRANGERS);
  }

  /** Notes an authentic bundle, and says whether it is a caller's first. */
  boolean heard(Session session, String party) {
    Kind kind = kinds.get(session);
    if (kind == null || !kind.isStranger()) {
      return false;
    }
    Certificate shown = PeerCertificate.shownOn(session.secure);
    session.account.moveTo(shown == null ? budget.callers() : budget.neighbours());
    place(
        session, new Kind(party, false, shown == null ? kind.listed : null, shown), MAX_OF_A_PARTY);
    return true;
  }

  void challenge(Session session) {
    challenges.put(session, new Challenge(random.nextLong(), false));
  }

  /** What a session has yet to answer. */
  Optional<Challenge> challengeOf(Session session) {
    return Optional.ofNullable(challenges.get(session));
  }

  /** Takes an authentic answer, which may be a recording. */
  void answered(Session session, String party, Challenge answer) {
    if (doubts(session)
        && requireNonNull(kinds.get(session)).party.equals(party)
        && challenges.remove(session, new Challenge(answer.number(), false))) {
      session.account.moveTo(budget.neighbours());
      place(session, new Kind(party, true, null, null), MAX_OF_A_PARTY);
    }
  }

  boolean contains(Session session) {
    return kinds.containsKey(session);
  }

  /** Whether the session may be anyone's. One that we have dialled is not. */
  boolean doubts(Session session) {
    Kind kind = kinds.get(session);
    return kind != null && !kind.proven;
  }

  void remove(Session ended) {
    kinds.remove(ended);
    challenges.remove(ended);
  }

  void closeThoseOf(String party) {
    those(kind -> kind.party.equals(party)).forEach(Session::close);
  }

  Set<Session> all() {
    return kinds.keySet();
  }

  private void place(Session session, Kind kind, int most) {
    kinds.remove(session);
    kinds.put(session, kind);
    List<Session> alike = those(kind::equals);
    if (alike.size() > most) {
      alike.getFirst().close();
    }
  }

  /** The open sessions of some kinds, oldest first. */
  private List<Session> those(Predicate<Kind> wanted) {
    return kinds.entrySet().stream()
        .filter(each -> wanted.test(each.getValue()))
        .map(Map.Entry::getKey)
        .filter(Session::isOpen)
        .toList();
  }
}
