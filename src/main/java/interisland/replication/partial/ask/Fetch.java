package interisland.replication.partial.ask;

/**
 * A name that is being fetched.
 *
 * @param sentAt the mission time of the request, or 0 if it has not left
 * @param number its place among the names whose {@link Turn} has that level
 */
public record Fetch(String origin, long sentAt, int level, long number) {
  public Fetch(String origin) {
    this(origin, 0, 0, 0);
  }

  public static Fetch of(String origin, Origin.Wanted wanted) {
    return new Fetch(origin, wanted.sentAt(), wanted.shared().level(), wanted.number());
  }
}
