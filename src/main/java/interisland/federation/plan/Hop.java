package interisland.federation.plan;

/**
 * One leg of a route.
 *
 * @param departureMs when the first byte leaves
 * @param arrivalMs when the last byte lands
 */
public record Hop(String from, String to, long departureMs, long arrivalMs) {
  public Leg leg() {
    return new Leg(from, to);
  }
}
