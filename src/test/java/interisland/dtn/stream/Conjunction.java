package interisland.dtn.stream;

import static org.assertj.core.api.Assertions.assertThat;

import interisland.dtn.stream.Space.Hours;
import interisland.node.config.Scenario.Noise;

/** Earth, an orbiter and Mars as a contact opens, with a backlog of 13 MB waiting on Earth. */
final class Conjunction {
  static final int MESSAGES = 100;
  static final int MESSAGE_BYTES = 130_000;
  static final long RATE = 2_000_000;
  static final long OPENS = 10 * Space.SECOND;
  static final long LIGHT_TIME = 22 * Space.MINUTE;
  static final Hours DAILY = new Hours(OPENS, OPENS + 8 * Space.HOUR, Space.DAY);

  /** Of one message: 30,000 edits at 2 µs. */
  private static final long APPLYING_MS = 60;

  final Space space;
  final Island earth;
  final Island mars;
  final Orbiter orbiter;
  private int applied;
  private long appliedAt;

  Conjunction(long seed, Noise far, Noise near, int gateways) {
    this(
        new Space(seed, 1)
            .link("earth", "orbiter", DAILY, RATE, LIGHT_TIME, far)
            .link("orbiter", "mars", DAILY, RATE, 10, near),
        gateways);
  }

  /** Takes a space that has its contacts. */
  Conjunction(Space space, int gateways) {
    this.space = space.islands("earth", "mars").relays("orbiter").publish();
    earth = new Island(space, "earth", gateways, 1);
    mars = new Island(space, "mars", gateways, 1);
    orbiter = new Orbiter(space, "orbiter");
    earth.write("mars", Transport.Channel.DELTA, MESSAGES, MESSAGE_BYTES);
  }

  static Noise loss(double share, int burst) {
    return new Noise(share, burst, 0, 0);
  }

  /** Runs until Mars has it all. Returns the seconds since the first light could have arrived. */
  double catchUp() {
    boolean done = space.runUntil(() -> applyWhatHasCome() == MESSAGES, 3 * Space.DAY);
    assertThat(done).as("the backlog arrives").isTrue();
    return (double) (space.elapsed() - OPENS - LIGHT_TIME) / 1000;
  }

  /** After {@link #catchUp}: that time, had Mars applied the messages as fast as a gateway can. */
  double applied() {
    return (double) (appliedAt - OPENS - LIGHT_TIME) / 1000;
  }

  private int applyWhatHasCome() {
    for (; applied < mars.read("earth", Transport.Channel.DELTA); applied++) {
      appliedAt = Math.max(appliedAt, space.elapsed()) + APPLYING_MS;
    }
    return applied;
  }

  long farBytes() {
    return space.direction("earth", "orbiter").bytes;
  }

  long nearBytes() {
    return space.direction("orbiter", "mars").bytes;
  }
}
