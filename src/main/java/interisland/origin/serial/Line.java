package interisland.origin.serial;

/**
 * The bounds on the serials that an island gives one apex. The ceiling rises in a straight line, so
 * any copy of the state can work out its later values. Serials wrap, so the bounds are kept as
 * <em>heights</em>: distances above one serial. Times are those of {@link IslandSerials#now}.
 *
 * @param pin the serial whose height is 0. The zone's own is always within 2^31 of it
 * @param start the ceiling's height at time 0
 * @param earlierStart the same for the lowest ceiling that some copy may still go by
 * @param round the roll call that must be settled before {@code earlierStart} ceases to count
 * @param floor the least height that the island may give next, or {@link #NO_FLOOR}
 */
record Line(int pin, long start, long earlierStart, long round, long floor) {
  /** How far a new ceiling is above its zone's serial. */
  static final long ROOM = 100_000_000;

  static final long NO_FLOOR = -(1L << 40);

  /** Ten serials a second. */
  static final long MS_A_SERIAL = 100;

  /** A line whose ceiling is at this height now. */
  static Line through(int pin, long ceiling, long now) {
    long start = ceiling - rise(now);
    return new Line(pin, start, start, 0, NO_FLOOR);
  }

  private static long rise(long now) {
    return Math.floorDiv(now, MS_A_SERIAL);
  }

  long height(int serial) {
    return distance(pin, serial);
  }

  /** How far one serial is ahead of another, by the shorter way round. It may be negative. */
  static long distance(int from, int to) {
    int wrapped = to - from;
    return wrapped;
  }

  int serial(long height) {
    return pin + (int) height;
  }

  /** The height that a restore must pass. */
  long ceiling(long now) {
    return start + rise(now);
  }

  /** The greatest height that may be given now, once roll calls up to {@code settled} are over. */
  long limit(long now, long settled) {
    return (round > settled ? Math.min(start, earlierStart) : start) + rise(now);
  }

  /** The height from which a zone at this serial goes on. */
  long reached(int serial) {
    return Math.max(height(serial), floor);
  }

  /** A new ceiling above this height. The old one binds too, until the roll call is settled. */
  Line reset(long height, long now, long newRound, long settled) {
    return new Line(pin, height + ROOM - rise(now), limit(0, settled), newRound, floor);
  }

  /** Undoes a reset that is not settled. */
  Line withoutReset(long settled) {
    return round > settled ? new Line(pin, earlierStart, earlierStart, 0, floor) : this;
  }

  /** The island must go on from this height or a greater one. A ceiling below it is of no use. */
  Line skippingTo(long height, long now) {
    Line line = height > ceiling(now) + 1 ? through(pin, height + ROOM, now) : this;
    return line.withFloor(Math.max(floor, height));
  }

  Line withFloor(long height) {
    return new Line(pin, start, earlierStart, round, height);
  }

  /** The same bounds, counted from the serial at this height. */
  Line countedFrom(long height) {
    return new Line(
        serial(height),
        start - height,
        earlierStart - height,
        round,
        floor == NO_FLOOR ? NO_FLOOR : floor - height);
  }

  /** The same heights above another serial. */
  Line above(int serial) {
    return new Line(serial, start, earlierStart, round, floor);
  }
}
