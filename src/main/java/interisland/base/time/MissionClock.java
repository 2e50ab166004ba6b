package interisland.base.time;

/**
 * The time of contacts, delays, ages and expiry, in Unix milliseconds. In a lab it runs fast and
 * skips, so wait for a mission time by polling. Any thread may read it, cheaply.
 */
@FunctionalInterface
public interface MissionClock {
  long now();

  /**
   * A time that began as mission time, and moves only as time really passes: setting a clock does
   * not move it, though a lab's skip does. Whatever cannot be undone is stamped and timed by it.
   */
  default long elapsed() {
    return now();
  }

  /** Mission seconds per real second. */
  default double speed() {
    return 1;
  }

  /** The mission time that passes in so much real time, in the same unit. */
  default long during(long real) {
    return (long) ((double) real * speed());
  }

  /** This machine's own timer, which nothing but passing time moves. */
  default long machineElapsed() {
    return elapsed();
  }

  /** The elapsed time by this process's own count, which no peer's later count moves. */
  default long ownElapsed() {
    return elapsed();
  }
}
