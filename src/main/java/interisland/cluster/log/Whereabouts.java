package interisland.cluster.log;

/** Where a node takes a peer to be. */
public record Whereabouts(String address, Seat seat) {
  /** What the node has promised about that peer. The log stores the codes. */
  public enum Seat {
    SETTLED(0),
    /** It has agreed to a refill of the machine there, and has heard no folder's name since. */
    REFILLING(1),
    /** The same, after it had agreed to a refill at another address, whose end it never heard. */
    TAKEN_OVER(2);

    final int code;

    Seat(int code) {
      this.code = code;
    }

    static Seat of(int code) {
      return values()[code];
    }
  }
}
