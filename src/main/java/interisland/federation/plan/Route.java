package interisland.federation.plan;

import java.util.List;

/** A way from one party to another: one hop or more. */
public record Route(List<Hop> hops) {
  /** The neighbour to send to. */
  public String next() {
    return hops.getFirst().to();
  }

  public List<Leg> legs() {
    return hops.stream().map(Hop::leg).toList();
  }

  public long departureMs() {
    return hops.getFirst().departureMs();
  }

  public long arrivalMs() {
    return hops.getLast().arrivalMs();
  }
}
