package interisland.zone;

import interisland.base.time.AgreedTime;

/**
 * How an island holds a zone.
 *
 * @param origin the island that the zone belongs to
 * @param staleAfterMs the staleness bound
 * @param confirmedAt the mission time from which its age runs, {@link #WITH_ORIGIN} or {@link
 *     #WITH_REPLIES}
 * @param reasons the bits of the reasons why it is {@link Behind}
 * @param barred true while its serial is older than one that was shown of another history
 * @param unsound true while its records do not fit the digest in its head
 */
public record ZoneInfo(
    String origin,
    long staleAfterMs,
    long confirmedAt,
    int reasons,
    boolean barred,
    boolean unsound) {
  /** The zone is as fresh as its origin's last heartbeat, so an idle zone needs no upkeep. */
  public static final long WITH_ORIGIN = -1;

  /** A partial replica is as fresh as the last reply of its origin. */
  public static final long WITH_REPLIES = -2;

  /** The name under which {@link Zones#confirmedAt} keeps the time of an origin's last reply. */
  public static String replySource(String origin) {
    return origin + " replies";
  }

  /**
   * The name under which {@link Zones#confirmedAt} keeps how far an origin's clock may be ahead.
   */
  public static String aheadSource(String origin) {
    return origin + " ahead";
  }

  /** Of a zone that is shown. */
  public ZoneInfo(String origin, long staleAfterMs, long confirmedAt) {
    this(origin, staleAfterMs, confirmedAt, 0, false, false);
  }

  /** Whether the zone has yet to catch up with what may have been shown of its history. */
  public boolean behind() {
    return reasons != 0;
  }

  public boolean isStaleAt(long ageMs) {
    return ageMs > staleAfterMs;
  }

  /**
   * The confirmation's time, unless a clock that has since been set back put it in the future. The
   * true age is then unknown, so it is dated well past the bound.
   */
  public long credibleAt(long now) {
    long aheadMs = confirmedAt - now;
    return aheadMs > AgreedTime.TOLERANCE_MS
        ? Math.clamp(now - aheadMs, 0, pastBoundAt(now))
        : confirmedAt;
  }

  /** A time of confirmation that makes the zone stale now, on every island. */
  public long pastBoundAt(long now) {
    return Math.max(0, now - 2 * Math.min(staleAfterMs, now));
  }

  /** Whether every lookup must miss. */
  public boolean withheld() {
    return behind() || barred || unsound;
  }

  public ZoneInfo withConfirmedAt(long time) {
    return new ZoneInfo(origin, staleAfterMs, time, reasons, barred, unsound);
  }

  /**
   * Sets or ends one reason. A zone that is installed already needs {@link ZoneEditor#withhold}.
   */
  public ZoneInfo with(Behind reason, boolean holds) {
    return withReasons(
        holds ? reasons | reason.bit : reasons & ~(reason.bit | Behind.UNSTATED.bit));
  }

  ZoneInfo withReasons(int bits) {
    return new ZoneInfo(origin, staleAfterMs, confirmedAt, bits, barred, unsound);
  }

  public ZoneInfo withBarred(boolean value) {
    return new ZoneInfo(origin, staleAfterMs, confirmedAt, reasons, value, unsound);
  }

  ZoneInfo withUnsound(boolean value) {
    return new ZoneInfo(origin, staleAfterMs, confirmedAt, reasons, barred, value);
  }
}
