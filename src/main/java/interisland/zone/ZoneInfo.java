package interisland.zone;

/**
 * How an island holds a zone.
 *
 * @param origin the island that the zone belongs to
 * @param staleAfterMs the staleness bound
 * @param confirmedAt the mission time from which its age runs, {@link #WITH_ORIGIN} or {@link
 *     #WITH_REPLIES}
 * @param withheld true while every lookup must miss, as the zone is behind what may have been shown
 */
public record ZoneInfo(String origin, long staleAfterMs, long confirmedAt, boolean withheld) {
  /** The zone is as fresh as its origin's last heartbeat, so an idle zone needs no upkeep. */
  public static final long WITH_ORIGIN = -1;

  /** A partial replica is as fresh as the last reply of its origin. */
  public static final long WITH_REPLIES = -2;

  /** The name under which {@link Zones#confirmedAt} keeps the time of an origin's last reply. */
  public static String replySource(String origin) {
    return origin + " replies";
  }

  public ZoneInfo withConfirmedAt(long time) {
    return new ZoneInfo(origin, staleAfterMs, time, withheld);
  }

  public ZoneInfo withWithheld(boolean value) {
    return new ZoneInfo(origin, staleAfterMs, confirmedAt, value);
  }
}
