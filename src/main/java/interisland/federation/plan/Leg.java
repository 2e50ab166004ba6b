package interisland.federation.plan;

/** One direction of the link between two neighbours, at any time. */
public record Leg(String from, String to) {
  public Leg reversed() {
    return new Leg(to, from);
  }
}
