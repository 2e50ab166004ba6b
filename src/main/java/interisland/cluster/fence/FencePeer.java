package interisland.cluster.fence;

import interisland.base.health.Trend;
import interisland.cluster.log.Member;
import interisland.dns.Name;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;

/**
 * What this node knows of another. Safety rests only on its name and address. Any thread may use
 * it.
 */
final class FencePeer {
  /** Counted in beats, not time, so that a pause of this node condemns no other. */
  private static final int SILENT_AFTER_BEATS = 6;

  private static final int BEATS_A_PING = 2;

  /** Together these outlast a pause of the peer's collector. */
  private static final int MAX_REMINDERS = 10;

  final Member member;
  final long id;
  final long folderKey;

  /** The newest position that the peer has said it built. Written under the register's lock. */
  volatile long built;

  /** How far it has said that it applied the log. Written under the register's lock. */
  volatile long applied;

  /** When that last rose. The register's lock guards it. */
  long movedAt;

  /** False while the peer's last message says that it has started again, and has only a floor. */
  volatile boolean hasView = true;

  /** The beat in which the peer was last pinged out of turn. The fence loop owns it. */
  long greetedAt = -1;

  /** How often a reply to the regular ping follows a ping that had none. An outage counts once. */
  final Trend losses = new Trend(Duration.ofSeconds(20), 50, 0.04);

  /** The beat of the last regular ping that was answered. The thread that receives sets it. */
  private volatile long answeredBeat;

  private final AtomicInteger quietBeats = new AtomicInteger();

  /** The pings, for an offer that waits for the peer, which it has had since its last reply. */
  private final AtomicInteger reminders = new AtomicInteger();

  private final Function<Member, String> addresses;

  FencePeer(Member member, Function<Member, String> addresses) {
    this.addresses = addresses;
    this.member = member;
    this.folderKey = SenderFolders.keyOf(member);
    this.id = idOf(member.name());
  }

  static long idOf(String name) {
    byte[] bytes = name.getBytes(StandardCharsets.UTF_8);
    return Name.hash(bytes, 0, bytes.length);
  }

  static int placeOf(String address) {
    return address.hashCode();
  }

  String address() {
    return addresses.apply(member);
  }

  boolean responsive() {
    return quietBeats.get() < SILENT_AFTER_BEATS;
  }

  boolean takesQueries() {
    return hasView && responsive();
  }

  void replied() {
    if (quietBeats.get() != 0) {
      quietBeats.set(0);
    }
    if (reminders.get() != 0) {
      reminders.set(0);
    }
  }

  void reminded() {
    reminders.incrementAndGet();
  }

  /** Whether a peer that is waited for is busy, and has not just died or been paused. */
  boolean isPrompt() {
    return reminders.get() < MAX_REMINDERS;
  }

  /** The peer is pinged in these beats even if it has just replied to a round. */
  static boolean isRegular(long beat) {
    return beat % BEATS_A_PING == 0;
  }

  void answeredPing(long beat, long nanos) {
    if (isRegular(beat) && beat > answeredBeat) {
      losses.add(beat - answeredBeat > BEATS_A_PING, nanos);
      answeredBeat = beat;
    }
  }

  /** Whether the peer has answered one of the last three regular pings. */
  boolean answersPings(long beat) {
    return beat - answeredBeat <= SILENT_AFTER_BEATS;
  }

  void giveUp() {
    quietBeats.set(SILENT_AFTER_BEATS);
  }

  /** Counts a beat, and says whether the peer has not replied since the last one. */
  boolean beat() {
    return quietBeats.getAndUpdate(beats -> Math.min(beats + 1, SILENT_AFTER_BEATS)) > 0;
  }
}
